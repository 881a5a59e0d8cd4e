"""Text as people type it: other scripts, accents, part numbers and the whole grammar."""

import random

import pyarrow as pa
import pytest
from harness import Oracle, Refused

PIECES = [
    *("slipped", "slips", "slipper", "dropped", "towel", "cup", "glass", "force", "20 degrees"),
    *(
        "机械臂抓取失败",
        "取抓",
        "エラー404",
        "ｶﾞラス",
        "로봇이 떨어뜨렸다",
        "หุ่นยนต์ทำแก้วตก",
        "किताब गिरी",
    ),
    *("Café", "CAFE\u0301", "cafe", "Straße", "ＵＲ５ｅ-2", "UR5e-2", "UR5e-7 dropped 2 cups"),
]
QUERIES = [
    *("(slipped OR dropped) towel", "cup AND slipped", "cup NOT glass", "slip*", "-20 degrees"),
    *("--force", "-force", "NOT (cup OR -towel) OR 抓取", "slip* slipped -slipper", '"cup slip*"'),
    *(
        "抓取",
        "エラー",
        "ガラス",
        "로봇",
        "แก้ว",
        "किताब",
        "cafe",
        "café",
        "STRASSE",
        "UR5e-2",
        "ur5*",
    ),
]


def some_rows(first, count):
    rng = random.Random(first)

    def text(most):
        return " ".join(rng.choices(PIECES, k=rng.randint(0, most))) if rng.random() > 0.1 else None

    ids = range(first, first + count)
    return pa.table(
        {"frame_id": ids, "notes": [text(5) for _ in ids], "task": [text(2) for _ in ids]}
    )


def indexed(lake, service, name, *flags):
    table = lake.create_table(name, some_rows(0, 900))
    service.index(table, "--text=notes,task", *flags)
    table.append(some_rows(900, 600))
    table.delete("frame_id < 100")
    service.catch_up(table)
    return table


@pytest.fixture(scope="module")
def table(lake, service):
    return indexed(lake, service, "robots.typed")


def check(service, table, oracle, **columns):
    """Returns how many rows each query matched."""
    counts = {}
    for query in QUERIES:
        request = {"text": {"query": query, **columns}, "count": True, "limit": 50}
        answer = service.search(table, **request)
        oracle.check(request, answer)
        counts[query] = answer["count"]
    return counts


@pytest.mark.parametrize("columns", [{}, {"column": "task"}, {"columns": ["task", "notes"]}])
def test_matches_and_scores_equal_a_scan(service, table, columns):
    assert all(check(service, table, Oracle.of(table), **columns).values())


@pytest.mark.parametrize("columns", [{}, {"columns": ["task", "notes"]}])
def test_any_word_of_a_typed_sentence_matches(service, table, columns):
    oracle, counts = Oracle.of(table), []
    for query in ['the 12" cup', "(towel OR -glass", "sl*p 抓取 CAFÉ café", "cup", "?!", ""]:
        request = {"text": {"query": query, "mode": "any", **columns}, "count": True, "limit": 50}
        oracle.check(request, answer := service.search(table, **request))
        counts.append(answer["count"])
    assert all(counts[:4]) and counts[4:] == [0, 0]


def test_plain_words_tell_accents_apart_until_the_index_is_altered(lake, service):
    table = indexed(lake, service, "robots.plain", "--plain=notes")
    assert [column["plain"] for column in service.status(table)["index"]["text"]] == [True, False]
    counts = check(service, table, Oracle.of(table, plain=True))
    assert counts["抓取"] == 0 and counts["cafe"] < counts["café"]

    lake.lakepin("index", "alter", "robots.plain", "--plain=", "--wait")
    table.refresh().append(some_rows(2000, 10))
    service.catch_up(table)
    assert all(check(service, table, Oracle.of(table)).values())


def test_invisible_characters_and_final_marks_hide_no_word(lake, service):
    notes = ["⚠\ufe0fjam", "葛\U000e0100城", "con\xadveyor", "un caféier", "आपको नमस्ते"]
    table = lake.create_table("robots.hidden", pa.table({"frame_id": range(5), "notes": notes}))
    service.index(table, "--text=notes")
    for row, query in enumerate(["jam", "葛城", "conveyor", '"un cafe\u0301*"', '"आपको नमस्*"']):
        request = {"text": {"query": query}}
        answer = service.search(table, **request)
        assert [hit["row"]["frame_id"] for hit in answer["hits"]] == [row], query
        Oracle.of(table).check(request, answer)


def test_long_texts_are_cut_into_segments_that_fit_in_memory(lake, service):
    rng = random.Random(1)
    notes = [" ".join(rng.choices(["a", "b", "c", f"w{row}"], k=20_000)) for row in range(300)]
    table = lake.create_table("robots.long", pa.table({"frame_id": range(300), "notes": notes}))
    service.index(table, "--text=notes")
    assert service.status(table)["segments"] > 1
    request = {"text": {"query": "w7 OR w299"}, "select": ["frame_id"], "count": True}
    Oracle.of(table).check(request, service.search(table, **request))


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ({"query": "cup (slipped OR"}, "character 14"),
        ({"query": "cup sl*p"}, "sl*p"),
        ({"query": "cup", "column": "task", "columns": ["notes"]}, "either"),
        ({"query": "cup", "columns": []}, "text.columns"),
        ({"query": "cup", "columns": ["notes", "frame_id"]}, "frame_id"),
    ],
)
def test_what_cannot_be_read_is_refused(service, table, text, named):
    url = f"{service.urls[0]}/v1/tables/robots.typed/search"
    answer = service.http.post(url, json={"text": text})
    assert answer.status_code == 400 and named in answer.json()["error"]["message"]


def test_lucenes_operators_are_refused_with_a_hint(lake, service):
    rows = pa.table({"notes": ["notes: cup slipped 1", "error:E42 at 12:30"], "task": ["a", "b"]})
    service.index(table := lake.create_table("robots.lucene", rows), "--text=notes,task")
    for query, hint in [
        ("slipped~1", "fuzzy"),
        ("slipped^2", "boosted"),
        ("cup !slipped", "write NOT"),
        ("cup || mug", "write OR"),
        ("notes:slipped", "name a column"),
        ('cup -Task:"a b"', "name a column"),
        ("+task:(a OR b)", "name a column"),
    ]:
        with pytest.raises(Refused, match=f"bad_request.*{hint}"):
            service.search(table, text={"query": query})
        service.search(table, text={"query": query, "mode": "any"})
    for query in "12:30", "error:E42", '"notes:cup" "slipped~1"':
        assert len(service.search(table, text={"query": query})["hits"]) == 1


def test_lucenes_wildcards_and_ranges_are_refused_too(lake, service):
    table = lake.create_table("robots.wildcards", pa.table({"notes": ["cup slipped"]}))
    service.index(table, "--text=notes")
    for query in "sl?pped", "[cup TO mug]", "{a TO z}", "/sl.pped/", "+cup OR mug", r"cu\*":
        with pytest.raises(Refused, match="bad_request"):
            service.search(table, text={"query": query})
