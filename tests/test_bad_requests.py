"""A request that cannot be answered is refused, and the message names the cause."""

import pytest
from harness import FRAME_INDEX, Refused, frames
from harness.service import answer_of

VECTOR = {"values": [1.0] * 32}


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 500))
    service.index(table, *FRAME_INDEX)
    return table


def refusal(call, *arguments, **options):
    with pytest.raises(Refused) as refused:
        call(*arguments, **options)
    return refused.value


@pytest.mark.parametrize(
    ("request_", "named"),
    [
        ({"fliter": "reviewed"}, ["fliter", "filter"]),
        ({"limit": 10_001}, ["limit", "10000"]),
        ({"limit": -1}, ["limit"]),
        ({"limit": 2.5}, ["limit", "whole"]),
        ({"limit": "ten"}, ["limit"]),
        ({"deadline_ms": 60_001}, ["deadline_ms", "60000"]),
        ({"select": ["note"]}, ["select", "`note`", "`notes`"]),
        ({"select": "notes"}, ["select"]),
        ({"filter": "modle = 'v7'"}, ["`modle`", "`model`"]),
        ({"filter": "video_uri = 'a'"}, ["video_uri", "filter column"]),
        ({"filter": "model = "}, ["filter", "expression"]),
        ({"filter": "model SIMILAR TO '.7'"}, ["SIMILAR TO", "text query"]),
        ({"filter": "length(model) = 2"}, ["length", "lower"]),
        ({"filter": "frame_id = 'seven'"}, ["frame_id", "seven"]),
        ({"filter": "captured_at > TIMESTAMP '2027-13-01'"}, ["2027-13-01"]),
        ({"filter": "(" * 5000 + "reviewed" + ")" * 5000}, ["filter", "deep"]),
        ({"text": "slipped"}, ["text", '{"query"']),
        ({"text": {"query": ""}}, ["text.query", "word"]),
        ({"vector": VECTOR["values"]}, ["vector", '{"values"']),
        ({"text": {"query": '"the cup'}}, ["text.query", "quote"]),
        ({"text": {"query": "?!"}}, ["text.query", "word"]),
        ({"text": {"column": "model", "query": "v7"}}, ["`model`", "`notes`"]),
        ({"vector": {}}, ["values", "like"]),
        ({"vector": VECTOR | {"like": "frame_id = 1"}}, ["values", "like"]),
        ({"vector": {"values": [1, 2, 3]}}, ["3 values", "32 dimensions"]),
        ({"vector": {"values": [0] * 32}}, ["zero"]),
        ({"vector": {"values": [1e39] * 32}}, ["vector.values"]),
        ({"vector": {"values": [None] * 32}}, ["vector.values"]),
        ({"vector": VECTOR | {"column": "notes"}}, ["`notes`", "`embedding`"]),
        ({"vector": {"like": "frame_id < 0"}}, ["like", "picks none"]),
        ({"vector": {"like": "frame_id < 2"}}, ["like", "one row"]),
        ({"vector": VECTOR, "order_by": "force"}, ["order_by", "vector"]),
        ({"vector": VECTOR, "rank": "fusion"}, ["fusion", "text"]),
        ({"rank": "best"}, ["best", "fusion"]),
        ({"order_by": "force DOWN"}, ["order_by", "DOWN"]),
        ({"order_by": "model, force"}, ["order_by", "one column"]),
        ({"distinct_by": "notes"}, ["distinct_by", "notes", "filter column"]),
        ({"facets": ["jpeg"]}, ["facets", "jpeg"]),
        ({"cursor": "page two"}, ["cursor"]),
        ({"snapshot": {"exact": 5.78e18}}, ["snapshot", "string"]),
        ({"snapshot": {}}, ["snapshot", "exactly one", "at_least"]),
        ({"snapshot": {"exact": "5", "ref": "main"}}, ["snapshot", "exactly one"]),
        ({"snapshot": {"at_least": "head"}}, ["head", "snapshot id"]),
        ({"snapshot": {"newest": "5"}}, ["newest", "at_least"]),
    ],
    ids=lambda value: str(value)[:50] if isinstance(value, dict) else "",
)
def test_a_wrong_request_is_a_400(service, table, request_, named):
    refused = refusal(service.search, table, **request_)
    assert (refused.status, refused.code) == (400, "bad_request")
    assert all(part in refused.message for part in named), refused.message


def test_an_example_without_a_vector_is_named(service, table):
    frame_id = frames(0, 500)["embedding"].to_pylist().index(None)
    refused = refusal(service.search, table, vector={"like": f"frame_id = {frame_id}"})
    assert refused.code == "bad_request" and "vector" in refused.message


def test_a_cursor_serves_only_its_own_request(service, table):
    cursor = service.search(table, filter="reviewed")["next_cursor"]
    refused = refusal(service.search, table, filter="NOT reviewed", cursor=cursor)
    assert refused.code == "bad_request" and "cursor" in refused.message


@pytest.mark.parametrize(
    ("name", "request_", "named"),
    [
        ("robots.frame", {}, "robots.frame"),
        ("robots.frames", {"snapshot": {"exact": "5"}}, "snapshot 5"),
        ("robots.frames", {"snapshot": {"ref": "golden"}}, "golden"),
    ],
)
def test_what_does_not_exist_is_a_404(service, table, name, request_, named):
    refused = refusal(service.search, name, **request_)
    assert (refused.status, refused.code) == (404, "not_found") and named in refused.message


@pytest.mark.parametrize("query", ['cup -"???" slipped', "cup NOT 🙂 slipped"])
def test_an_exclusion_of_punctuation_does_not_exclude_the_next_word(service, table, query):
    assert "cannot be excluded" in refusal(service.search, table, text={"query": query}).message


def test_a_table_without_an_index_names_the_remedy(lake, service):
    refused = refusal(service.search, lake.create_table("robots.plain", frames(0, 1)))
    assert refused.status == 404 and "index create" in refused.message


@pytest.mark.parametrize("body", [b"", b"{", b"[]", b"\xff", b"{} {}", b'{"limit":1,"limit":2}'])
def test_a_body_that_is_not_one_json_object_is_a_400(service, table, body):
    response = service.http.post(f"{service.urls[0]}/v1/tables/robots.frames/search", data=body)
    assert refusal(answer_of, response).code == "bad_request"
