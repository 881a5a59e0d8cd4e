"""A node that has missed a change refuses no repeat for good. It catches up first (B282)."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from harness import Refused, Service, eventually
from harness.mining import mine
from harness.relay import Relay
from pyiceberg.types import LongType

FRAMES, LABELS = "late.frames", "late.labels"


def batch(service, **request):
    body = {"snapshot": request.pop("snapshot"), "queries": [request]}
    response = service.http.post(f"{service.urls[0]}/v1/tables/{FRAMES}/batch", json=body)
    if not response.ok:
        raise Refused(response)
    return json.loads(response.text.splitlines()[0])


def outcome(service, route, request, deadline_ms):
    """The number of hits, or the code of the refusal."""
    request = request | {"deadline_ms": deadline_ms}
    try:
        if route == "mine":
            return len(mine(service, FRAMES, **request))
        answer = (
            service.search(FRAMES, **request) if route == "search" else batch(service, **request)
        )
        return answer["error"]["code"] if "error" in answer else len(answer["hits"])
    except Refused as refusal:
        return refusal.code


def repeat_of(service, **query):
    answer = service.search(FRAMES, **query)
    fixed = {key: answer[key] for key in ("reading", "side_snapshots") if key in answer}
    return query | fixed | {"snapshot": {"exact": answer["snapshot"]["id"]}}


def test_a_node_that_is_behind_catches_up_before_it_refuses(lake):
    relay, store_is_open = Relay(lake.endpoint), threading.Event()
    relay.before = lambda _piece: store_is_open.wait()
    store_is_open.set()
    with relay.serving() as endpoint, ThreadPoolExecutor(12) as pool:
        ahead = Service(lake, nodes=1)
        late = Service(lake, nodes=1, indexers=0, AWS_ENDPOINT_URL=endpoint)
        rows = pa.table({"id": [1, 2, 3], "size": [5, 6, 7]})
        frames, labels = (lake.create_table(name, rows) for name in (FRAMES, LABELS))
        for table in (frames, labels):
            ahead.index(table, "--filter=id")
            late.catch_up(table)
        try:
            store_is_open.clear()
            lake.lakepin("index", "alter", FRAMES, "--add-filter=size", "--wait")
            labels.update_schema().add_column("more", LongType()).commit()
            ahead.catch_up(labels)
            repeats = [eventually(lambda: altered(ahead))]
            repeats.append(repeat_of(ahead, filter=f"id IN (SELECT id FROM {LABELS} WHERE id > 1)"))
            frames.refresh().update_schema().add_column("more", LongType()).commit()
            ahead.catch_up(frames)
            repeats.append(repeat_of(ahead, filter="id > 1"))
            cases = [(route, it) for route in ("search", "mine", "batch") for it in repeats]
            for code in pool.map(lambda case: outcome(late, *case, 1000), cases):
                assert code in {"index_behind", "catalog_unavailable", "store_unavailable"}
        finally:
            store_is_open.set()
        assert list(pool.map(lambda case: outcome(late, *case, 60_000), cases)) == [2] * len(cases)

        untrue = repeats[2] | {"reading": repeats[2]["reading"] | {"schema_id": 7}}
        with pytest.raises(Refused, match="bad_request.*the table's columns have changed"):
            late.search(FRAMES, **untrue)


def altered(service):
    """The repeat of a query on the new filter column, once the node has that."""
    try:
        return repeat_of(service, filter="size > 5")
    except Refused:
        return None
