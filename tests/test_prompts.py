"""Searches by a prompt or a picture, with a stand-in for the encoder."""

import base64
import json
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from http.client import HTTPConnection

import pyarrow.parquet as pq
import pytest
from harness import FRAME_INDEX, Refused, Service, eventually, frames, free_ports
from harness.encoders import StandIn, embedding, vector_of
from web.steps import PIXEL

import lakepin

CONSENTS = True
TABLE = "robots.frames"
PIXEL_ADDRESS = f"data:image/gif;base64,{base64.b64encode(PIXEL).decode()}"


@pytest.fixture(scope="module")
def server():
    with StandIn() as server:
        yield server


@pytest.fixture
def stand_in(server):
    server.reset()
    yield server
    server.open.set()


@pytest.fixture(scope="module")
def service(lake, server):
    places = [f"{TABLE}:embedding={server.url}", f"robots.swapped:top={server.url}/embeddings"]
    service = Service(
        lake,
        LAKEPIN_ENCODER=",".join(
            [*places, f"robots.down:embedding=http://127.0.0.1:{free_ports()}"]
        ),
        LAKEPIN_ENCODER_MODEL=f"{TABLE}:embedding=chosen",
        LAKEPIN_ENCODER_KEY=f"{TABLE}:embedding=hush",
    )
    service.index(lake.create_table(TABLE, frames(0, 3000)), *FRAME_INDEX)
    return service


@pytest.fixture
def table(service):
    return lakepin.Client(service.urls).table(TABLE)


def refusal(service, table=TABLE, **request):
    with pytest.raises(Refused) as caught:
        service.search(table, **request)
    return caught.value


def ids(result):
    return [hit["frame_id"] for hit in result.to_list()]


def test_a_prompt_and_a_picture_are_searched_as_their_vectors(service, stand_in):
    rest = {"text": {"query": "cup"}, "filter": "reviewed", "count": True}
    picture = base64.encodebytes(PIXEL).decode()
    for given, sent in [({"prompt": " a cup\n"}, "a cup"), ({"image": picture}, PIXEL_ADDRESS)]:
        answer = service.search(TABLE, vector=given, **rest)
        expected = service.search(TABLE, vector={"values": vector_of(sent)}, **rest)
        assert len(answer["hits"]) == 10 and answer["hits"] == expected["hits"]
        assert answer["model"] == "stand-in" and "model" not in expected
    usual = {"model": "chosen", "path": "/v1/embeddings", "key": "Bearer hush"}
    assert stand_in.calls == [
        usual | {"input": ["a cup"]},
        usual | {"input": [PIXEL_ADDRESS], "modality": "image"},
    ]
    assert service.status(TABLE)["index"]["vector"][0]["encoder"] is True


def test_later_pages_and_repeats_keep_the_first_vector(service, stand_in):
    request = {"vector": {"prompt": "a cup"}, "limit": 7, "exact": True}
    expected = service.search(TABLE, vector={"values": vector_of("a cup")}, limit=21, exact=True)
    pages = service.pages(TABLE, **request)
    first = next(pages)
    stand_in.reply = lambda _: embedding(vector_of("other"), "newer")
    later = [next(pages), next(pages)]
    assert [hit for page in [first, *later] for hit in page["hits"]] == expected["hits"]
    repeat = service.search(TABLE, **request, reading=later[1]["reading"])
    assert (repeat["hits"], repeat["model"]) == (first["hits"], "stand-in")
    assert len(stand_in.calls) == 1
    other = service.search(TABLE, vector={"prompt": "a bowl"}, reading=first["reading"])
    assert other["model"] == "newer"
    moved = refusal(service, vector={"prompt": "a bowl"}, cursor=first["next_cursor"])
    assert moved.code == "bad_request"


def test_the_command_line_and_python_export_and_repeat(lake, service, table, stand_in, tmp_path):
    def search(*flags):
        return lake.lakepin("search", TABLE, f"--url={service.urls[0]}", *flags)

    (picture := tmp_path / "a pixel.gif").write_bytes(PIXEL)
    expected = ids(table.search(vector=vector_of(PIXEL_ADDRESS), limit=30))
    for image in [picture, str(picture), PIXEL, PIXEL_ADDRESS]:
        result = table.search(image=image, limit=30)
        assert (ids(result), result.model) == (expected, "stand-in")
    assert "model: stand-in" in search("--prompt=a cup").stderr
    search(f"--image={picture}", "--limit=30", f"--output={tmp_path}/command.parquet")
    table.export(tmp_path / "python.parquet", image=picture, limit=30)
    stand_in.reply = lambda _: (503, {})
    for name in ["command", "python"]:
        search(f"--repeat={tmp_path}/{name}.parquet", f"--output={tmp_path}/{name}-2.parquet")
        for file in [f"{name}.parquet", f"{name}-2.parquet"]:
            assert pq.read_table(tmp_path / file)["frame_id"].to_pylist() == expected


def batch(service, queries):
    url = f"{service.urls[0]}/v1/tables/{TABLE}/batch"
    *lines, done = map(json.loads, service.http.post(url, json={"queries": queries}).iter_lines())
    assert done == {"done": len(queries)}
    return sorted(lines, key=lambda line: line["index"])


def test_a_prompt_can_be_mined(service, table, stand_in):
    handle = lakepin.Client(service.urls).table(TABLE)
    mined, hits = handle.mine(prompt="a cup", exact=True), handle.search(prompt="a cup", exact=True)
    assert mined.to_list() == hits.to_list() and mined.reading == hits.reading


@pytest.mark.own_cores
def test_a_batch_encodes_each_prompt_and_waits_only_once_for_a_hung_encoder(service, stand_in):
    prompts = [f"cup {number}" for number in range(300)]
    queries = [{"vector": {"prompt": prompt}, "exact": True} for prompt in ["", *prompts[:20]]]
    empty, *answers = batch(service, queries)
    assert empty["error"]["code"] == "bad_request"
    expected = batch(
        service, [{"vector": {"values": vector_of(it)}, "exact": True} for it in prompts[:20]]
    )
    assert [it["hits"] for it in answers] == [it["hits"] for it in expected]

    stand_in.reset()
    stand_in.open.clear()
    queries = [{"vector": {"prompt": prompt}, "deadline_ms": 500} for prompt in prompts]
    *failed, other = batch(service, [*queries, {"filter": "frame_id = 7"}])
    assert {line["error"]["code"] for line in failed} == {"encoder_unavailable"}
    assert len(other["hits"]) == 1 and len(stand_in.calls) <= 8


def test_a_batch_is_not_silent_while_its_later_prompts_are_encoded(service, stand_in):
    heard = threading.Event()

    def reply(call):
        if call["input"] != ["cup 0"]:
            heard.wait()
        return embedding(vector_of(call["input"][0]))

    stand_in.reply = reply
    queries = [{"vector": {"prompt": f"cup {it}"}, "deadline_ms": 60_000} for it in range(4)]
    connection = HTTPConnection(service.urls[0].removeprefix("http://"), timeout=30)
    try:
        connection.request("POST", f"/v1/tables/{TABLE}/batch", json.dumps({"queries": queries}))
        answer = connection.getresponse()
        assert answer.status == 200 and any(b'"hits"' in line for line in answer)
    finally:
        heard.set()
        connection.close()


@pytest.mark.own_cores
def test_a_hung_encoder_harms_no_other_query(service, stand_in):
    stand_in.open.clear()
    with ThreadPoolExecutor(200) as pool:
        request = {"node": 0, "vector": {"prompt": "a cup"}}
        waiting = [pool.submit(service.search, TABLE, **request) for _ in range(200)]
        eventually(lambda: len(stand_in.calls) == 16)
        for frame in range(20):
            assert service.search(TABLE, node=0, filter=f"frame_id = {frame}")["hits"]
        late = refusal(service, **request, deadline_ms=300)
        assert (late.status, late.code) == (503, "encoder_unavailable")
        assert len(stand_in.calls) == 16 and not any(it.done() for it in waiting)
        stand_in.open.set()
        outcomes = [it.exception() for it in waiting]
    assert None in outcomes and {it.code for it in outcomes if it} <= {"overloaded"}


@pytest.mark.parametrize(
    ("reply", "status", "words"),
    [
        (embedding([1.0] * 31), 424, "31 values were given, but `embedding` has 32"),
        (embedding([0.0] * 32), 424, "not all zero"),
        ((200, {"data": []}), 424, "did not answer with one embedding"),
        ((200, "x" * (5 << 20)), 424, "over 4194304 bytes"),
        ((401, {"error": "the key hush is wrong"}), 424, "401"),
        ((307, {}), 424, "307"),
        ((429, {}), 503, "429"),
        ((500, {}), 503, "500"),
        ((400, {"error": "Invalid model: chosen"}), 424, "Invalid model"),
        ((400, {"error": "the budget of hush is used up"}), 424, "withheld"),
    ],
    ids=range(10),
)
def test_a_bad_reply_gives_a_clear_error(service, stand_in, reply, status, words):
    stand_in.reply = lambda _: reply
    error = refusal(service, vector={"prompt": "a cup"})
    assert error.status == status and words in error.message and "hush" not in error.message


@pytest.mark.parametrize(
    ("said", "words"), [("too many tokens", "too many tokens"), ("too long for hush", "withheld")]
)
def test_a_refused_prompt_is_a_bad_request_that_never_shows_the_key(service, stand_in, said, words):
    """S35."""
    usual = stand_in.reply
    stand_in.reply = lambda it: (400, {"error": said}) if it["input"] == ["a cup"] else usual(it)
    error = refusal(service, vector={"prompt": "a cup"})
    assert error.status == 400 and words in error.message and "hush" not in error.message


def test_a_proxy_gets_neither_the_key_nor_the_prompt(lake, service, stand_in):
    """S35. Only the store's address is exempt from the proxy."""
    url = stand_in.url.replace("127.0.0.1", "localhost")
    settings = {"LAKEPIN_ENCODER": f"{TABLE}:embedding={url}"}
    settings |= dict.fromkeys(["no_proxy", "NO_PROXY"], "127.0.0.1")
    with StandIn() as proxy:
        settings |= dict.fromkeys(["http_proxy", "HTTP_PROXY"], proxy.url)
        with Service(lake, nodes=1, indexers=0, **settings) as proxied:
            eventually(lambda: proxied.search(TABLE, vector={"prompt": "a cup"}))
        assert stand_in.calls and not proxy.calls


def test_a_prompt_that_fails_fails_no_other_of_its_batch(service, stand_in):
    """H92."""
    usual, answered = stand_in.reply, threading.Event()

    def reply(call):
        if call["input"] == ["hasty"]:
            answered.wait()
        return (500, {}) if call["input"] == ["broken"] else usual(call)

    stand_in.reply = reply
    queries = [{"vector": {"prompt": "hasty"}, "deadline_ms": 50}] * 2
    queries += [{"vector": {"prompt": it}} for it in ["broken"] * 2 + ["cup"] * 40]
    lines = batch(service, queries)
    answered.set()
    assert ["hits" in line for line in lines] == [False] * 4 + [True] * 40


def test_bad_input_never_reaches_the_encoder(service, stand_in):
    for vector, words in [
        ({"prompt": " "}, "empty"),
        ({"prompt": "a" * 40_000}, "at most 32768 bytes"),
        ({"image": f"{stand_in.url}/cup.png"}, "not its name or address"),
        ({"image": "aGVsbG8="}, "not the bytes of a picture"),
        ({"prompt": "a cup", "like": "frame_id = 1"}, "give either"),
        ({"prompt": "a cup", "image": PIXEL_ADDRESS}, "give either"),
        ({"prompt": "a cup", "encoded": None}, "unknown field"),
    ]:
        assert words in refusal(service, vector=vector).message
    assert not stand_in.calls


def test_a_missing_or_unreachable_encoder_is_named(lake, service):
    for name in ["robots.down", "robots.none"]:
        service.index(lake.create_table(name, frames(0, 50)), *FRAME_INDEX)
    down, none = (
        refusal(service, it, vector={"prompt": "a"}) for it in ["robots.down", "robots.none"]
    )
    assert down.code == "encoder_unavailable" and "cannot be reached" in down.message
    assert none.code == "bad_request" and "--encoder robots.none:embedding=URL" in none.message


def test_an_encoder_follows_todays_name_of_its_column(lake, service, stand_in):
    rows = frames(0, 200).select(["frame_id", "embedding"]).rename_columns(["frame_id", "top"])
    rows = rows.append_column("wrist", frames(0, 200, seed=1)["embedding"])
    table = lake.create_table("robots.swapped", rows)
    service.index(table, "--vector=top,wrist", "--metric=cosine")
    lake.lakepin("keep", "robots.swapped", "before")
    table.refresh()
    for old, new in [("top", "old_top"), ("wrist", "top")]:
        table.update_schema().rename_column(old, new).commit()
    service.catch_up(table)

    before = {"snapshot": {"ref": "before"}}
    hits = service.search(table, vector={"prompt": "a", "column": "top"})["hits"]
    same = service.search(table, vector={"prompt": "a", "column": "wrist"}, **before)["hits"]
    assert [hit["score"] for hit in hits] == [hit["score"] for hit in same]
    for request in [
        {"vector": {"prompt": "a", "column": "top"}, **before},
        {"vector": {"prompt": "a"}},
    ]:
        assert "has no encoder" in refusal(service, table, **request).message
    described = service.http.get(f"{service.urls[0]}/v1/tables/robots.swapped?ref=before").json()
    marked = {it["column"]: it.get("encoder", False) for it in described["index"]["vector"]}
    assert marked == {"top": False, "wrist": True}


def test_pictures_that_wait_are_limited_and_leave_room_for_other_large_requests(service, stand_in):
    stand_in.open.clear()
    picture = base64.b64encode(PIXEL + bytes(6_000_000)).decode()
    with ThreadPoolExecutor(30) as pool:
        request = {"node": 0, "vector": {"image": picture}}
        waiting = [pool.submit(service.search, TABLE, **request) for _ in range(30)]
        try:
            refused = next(as_completed(waiting)).exception()
            eventually(lambda: len(stand_in.calls) == 16)
            assert service.search(TABLE, node=0, filter="frame_id = 7" + " " * 500_000)["hits"]
            assert refused.status == 429 and "prompts and pictures" in refused.message
        finally:
            stand_in.open.set()
