"""Each kind of request, on long texts and long lists, stays within a node's documented memory."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from harness import LAKEPIN, Lake, Refused, Service, eventually
from harness.mining import mine
from requests.exceptions import ChunkedEncodingError

ROWS, TEXT_BYTES, LIST_LENGTH = 20_000, 16_000, 200
FRAMES, CLIENTS = "robots.frames", 8
FEW = "id % 2000 < 2"
ON_TEXT = {"join": {"own": {"table": "robots.labels", "on": ["id", "config"]}}}


def text_of(row):
    return f"{row:09}{'Arm calibration. ' * (TEXT_BYTES // 17)}"


def frames(ids):
    states = pa.array(np.random.default_rng(0).standard_normal(len(ids) * LIST_LENGTH))
    return pa.table(
        {
            "id": ids,
            "config": [text_of(row) for row in ids],
            "state": pa.ListArray.from_arrays(range(0, len(states) + 1, LIST_LENGTH), states),
        }
    )


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    """A few segments have 320 MB of texts and four million elements, all of which differ."""
    with Lake(tmp_path_factory.mktemp("long-values")) as lake:
        service = Service(lake, nodes=1, memory="64MiB", indexers=0)
        service.start("indexer", [LAKEPIN, "indexer", "--memory=16GiB"])
        labels = (
            frames(range(0, ROWS, 2000)).drop_columns("state").append_column("label", [[1] * 10])
        )
        service.index(lake.create_table("robots.labels", labels), "--filter=id,config,label")
        table = lake.create_table(FRAMES, frames(range(ROWS)))
        service.index(table, "--filter=id,config,state")
        eventually(lambda: service.status(table)["segments"] <= 3)
        service.first = {"exact": str(table.current_snapshot().snapshot_id)}
        table.append(frames([0, 2000, ROWS]))
        service.catch_up(table)
        yield service


def start_limited_node(service):
    """A new node under the documented limit, so that the peak of memory is one test's."""
    service.nodes[0].kill()
    service.nodes[0].wait()
    flags = [f"--listen={service.addresses[0]}", f"--cache-dir={service.folder}/cache-0"]
    limit = ["prlimit", f"--data={(64 + 3072) << 20}"]
    service.nodes[0] = service.start("limited-node", [*limit, LAKEPIN, "serve", *flags])
    eventually(lambda: service.http.get(f"{service.urls[0]}/healthz"))
    service.catch_up(service.lake.catalog.load_table(FRAMES))


def peak_mib(service):
    status = Path(f"/proc/{service.nodes[0].pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def groups(answer):
    return len(answer["aggregates"])


def figure(answer):
    return answer["aggregates"][0]["values"]["it"]


def facet_values(answer):
    return sum(map(len, answer["facets"].values()))


def count(answer):
    return answer["count"]


def hits(answer):
    return len(answer["hits"])


def grouping(*by, it="count(*)"):
    return {"group_by": by, "aggregates": {"it": it}} if by else {"aggregates": {"it": it}}


def kinds(service, rows):
    """Each request for some `rows`, with a figure of its answer and what that is for `FEW`."""
    clips = {"by": ["config"], "order": "id", "steps": [rows, rows], "within": 5}
    since = {"snapshot": service.first, "key": ["id", "config"]}
    subquery = f"SELECT config FROM {FRAMES} WHERE {rows}"
    return {
        "group_by": (grouping("config"), groups, 21),
        "group_by a list": (grouping("state"), groups, 21 * LIST_LENGTH),
        "count(DISTINCT)": (grouping(it="count(DISTINCT config)"), figure, 21),
        "max": (grouping(it="max(config)"), figure, text_of(ROWS)),
        "facets": ({"facets": ["config"]}, facet_values, 21),
        "facets of a list": ({"facets": ["state"]}, facet_values, 21 * LIST_LENGTH),
        "clips": ({"clips": clips, "count": True}, count, 0),
        "distinct_by": ({"distinct_by": "config", "limit": 100}, hits, 21),
        "order_by": ({"order_by": "config", "limit": 10_000}, hits, 23),
        "sample": ({"sample": {"seed": 1, "key": ["config"]}, "limit": 100}, hits, 23),
        "per": ({"per": {"config": 1}, "limit": ROWS}, len, 21),
        "join": (ON_TEXT | {"filter": f"own.label = 1 AND {rows}", "count": True}, count, 12),
        "group_by a joined column": (ON_TEXT | grouping("own.label"), groups, 2),
        "since": ({"since": since, "count": True}, count, 1),
        "subquery": ({"filter": f"config IN ({subquery})", "count": True}, count, 23),
    }


def ask(service, rows, request):
    request = {"filter": rows, "limit": 1, "select": ["id"], "deadline_ms": 60_000} | request
    return (
        mine(service, FRAMES, **request) if "per" in request else service.search(FRAMES, **request)
    )


def test_a_few_rows_cost_no_more_memory_than_their_own_values(service):
    """H620."""
    start_limited_node(service)
    before = peak_mib(service)
    for kind, (request, read, expected) in kinds(service, FEW).items():
        assert read(ask(service, FEW, request)) == expected, kind
        assert peak_mib(service) - before < 200, kind


def test_many_clients_that_ask_for_all_rows_are_answered_or_refused(service):
    """H620."""
    start_limited_node(service)

    def refusal_of(kind, client):
        rows = f"id <> {client}"
        try:
            ask(service, rows, kinds(service, rows)[kind][0] | {"deadline_ms": 20_000})
        except Refused as refusal:
            return refusal.code
        except ChunkedEncodingError:
            return "cut short"

    for kind in kinds(service, FEW):
        with ThreadPoolExecutor(CLIENTS) as pool:
            codes = set(pool.map(refusal_of, [kind] * CLIENTS, range(CLIENTS)))
        # That is how `mine` ends once its stream has begun.
        codes -= {"cut short"} if kind == "per" else set()
        assert codes <= {None, "too_large", "overloaded", "deadline_exceeded"}, kind
        assert peak_mib(service) < 2300, kind
