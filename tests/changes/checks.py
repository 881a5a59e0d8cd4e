"""Comparing what is served with a full scan, and looking at the index from outside."""

import json
from contextlib import contextmanager
from statistics import mean

import numpy as np
import pytest
from harness import Oracle, Refused, eventually
from harness.service import name_of

from .scan import live_rows

EVERY_ROW = {"limit": 10_000, "count": True}


def near(seed, dimensions=32):
    return {"values": np.random.default_rng(seed).normal(size=dimensions).tolist()}


def frame_queries(dimensions=32):
    """Queries of each kind, for a table of `frames` with `FRAME_INDEX`."""
    typical = {"text": {"query": "cup"}, "filter": "model = 'v7' AND reviewed"}
    return [
        EVERY_ROW | {"facets": ["model", "reviewed"]},
        {"filter": "NOT reviewed OR model IS NULL", "count": True, "limit": 50},
        {"filter": "force > 0.5", "order_by": "force DESC"},
        {"text": {"query": 'slipped OR "the cup"'}, "count": True, "limit": 50},
        {"text": {"query": "the"}, "distinct_by": "episode_id"},
        {"vector": near(0, dimensions), "exact": True, "select": ["frame_id", "jpeg", "embedding"]},
        *({"vector": near(seed, dimensions)} for seed in range(1, 4)),
        *({"vector": near(seed, dimensions)} | typical for seed in range(4, 7)),
    ]


def check(service, table, requests=None, *, rows=None, **columns):
    """Waits for the head, and compares its answers with a scan, or with `rows`."""
    service.catch_up(table)
    oracle = Oracle(live_rows(table) if rows is None else rows, **columns)
    return check_answers(service, table, oracle, table.metadata.current_snapshot_id, requests)


def check_exact(service, table, snapshot_id, requests=None, *, rows=None, ref=None, **columns):
    """The same for an older snapshot, by its id or by a `ref` to it, once it has a version."""
    choice = {"ref": ref} if ref else {"exact": str(snapshot_id)}
    eventually(lambda: outcome(service, table, snapshot=choice, limit=0) != "index_behind")
    oracle = Oracle(live_rows(table, snapshot_id) if rows is None else rows, **columns)
    return check_answers(service, table, oracle, snapshot_id, requests, snapshot=choice)


def check_answers(service, table, oracle, snapshot_id, requests, **more):
    requests = requests or frame_queries()
    answers = [service.search(table, **request, **more) for request in requests]
    for answer in answers:
        assert (answer["snapshot"] and int(answer["snapshot"]["id"])) == snapshot_id
    assert mean(map(oracle.check, requests, answers)) >= 0.95
    return answers


def ids(answer):
    return [hit["row"]["frame_id"] for hit in answer["hits"]]


def outcome(service, table, **request):
    """The code of the error, or `ok`."""
    try:
        service.search(table, **request)
    except Refused as refused:
        return refused.code
    return "ok"


def refusal(service, table, **request):
    with pytest.raises(Refused) as raised:
        service.search(table, **request)
    return raised.value


def index_status(lake, table):
    return json.loads(lake.lakepin("index", "status", name_of(table), "--json").stdout)


def has_no_index(lake, table, *flags):
    done = lake.lakepin("index", "status", name_of(table), *flags, check=False)
    return done.returncode == 3 and "has no index" in done.stderr


def check_needs_binding(lake, table, *flags):
    """Neither an alter nor a drop may go through."""
    for verb, *more in [("alter", "--add-filter=video_uri"), ("drop", "--force", "--purge")]:
        done = lake.lakepin("index", verb, name_of(table), *more, *flags, check=False)
        assert done.returncode == 2 and "lakepin index bind" in done.stderr, done


@contextmanager
def nothing_rebuilt(lake):
    """No indexer of an `own_service` may read a data file meanwhile."""
    lake.store("reset")
    yield
    assert not lake.store_stats(client="^indexer$", key="parquet$")["requests"]


def path_of(lake, location):
    """Where the sandbox's store, or the file system, keeps a location."""
    scheme, _, path = location.partition(":")
    return lake.objects.parent / (path.lstrip("/") if scheme.startswith("s3") else path)


def index_folder(lake, table):
    return path_of(lake, index_status(lake, table)["location"])


def index_files(folder):
    """The files below `folder`, but for the tombstones and registries that a purge leaves."""

    def is_left_by_a_purge(path):
        is_tombstone = path.name == "state.json" and "dropped" in json.loads(path.read_bytes())
        return is_tombstone or path.match("????????-????-*.json")

    return [path for path in folder.rglob("*") if path.is_file() and not is_left_by_a_purge(path)]


def index_objects(folder):
    """The size of each index file, by its path."""
    sizes = {}
    for path in (folder / "objects").glob("*"):
        try:
            sizes[path] = path.stat().st_size
        except FileNotFoundError:
            continue
    return sizes


def await_clean_up(lake, table):
    (stray := index_folder(lake, table) / "objects" / ("ab" * 16)).write_bytes(b"unused")
    eventually(lambda: not stray.exists())


def pins(table):
    """The snapshots that our tags keep from expiring."""
    refs = table.refresh().refs().items()
    return {ref.snapshot_id for name, ref in refs if name.startswith("lakepin-")}


def lose_segments(service, table):
    """Has the head indexed again. A merge and its clean-up end in the same way."""
    objects = index_objects(index_folder(service.lake, table))
    for path in objects:
        path.unlink(missing_ok=True)
    service.restart_node(0)
    eventually(lambda: outcome(service, table, filter="frame_id > 5", count=True) == "ok")
