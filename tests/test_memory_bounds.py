"""Ordinary work on long values takes memory in proportion to what it needs at once."""

import json
import random
import re
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from changes import writer
from harness import LAKEPIN, Lake, Refused, Service, eventually
from harness.mining import mine

NO_STATISTICS = {"write.metadata.metrics.default": "none"}
ARROW = {"Accept": "application/vnd.apache.arrow.stream"}


@pytest.fixture
def service(tmp_path):
    """A new node and a new lake, so that the peak of memory is one test's."""
    with Lake(tmp_path, commits=True) as lake:
        yield Service(lake, nodes=1, memory="16MiB", disk="64MiB")


def table_of_one_file(lake, rows, **layout):
    table = lake.create_table("robots.frames", rows.slice(0, 0), properties=NO_STATISTICS)
    location = f"{table.location()}/rows.parquet"
    with table.io.new_output(location).create() as file:
        pq.write_table(rows, file, compression="zstd", write_statistics=["id"], **layout)
    table.add_files([location])
    return table


def peak_mib(service, process=None):
    status = Path(f"/proc/{(process or service.nodes[0]).pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def reserved_mib(service):
    metrics = service.http.get(f"{service.urls[0]}/metrics").text
    found = re.search(r"^lakepin_query_memory_bytes (\d+)", metrics, re.M)
    return int(found[1]) >> 20 if found else 0


def waits_for_reader(service):
    metrics = service.http.get(f"{service.urls[0]}/metrics").text
    is_idle = 'lakepin_lane_running{lane="bulk"} 0' in metrics
    return is_idle and re.search(r"^lakepin_query_memory_bytes [1-9]", metrics, re.M)


def unread_reply(service, route, request, headers=None):
    url = f"{service.urls[0]}/v1/tables/robots.frames/{route}"
    return requests.post(url, data=json.dumps(request), headers=headers, stream=True, timeout=100)


def watch(seconds, every=0.1):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        yield time.sleep(every)


def test_a_long_text_that_repeats_is_not_expanded_for_the_cache(service):
    text = random.Random(0).randbytes(10_000).hex()
    rows = pa.table({"id": range(20_000), "config": pa.chunked_array([[text] * 500] * 40)})
    table = table_of_one_file(service.lake, rows)
    service.index(table, "--filter=id")
    [hit] = service.search(table, filter="id = 7", select=["config"])["hits"]
    assert hit["row"]["config"] == text
    for _ in watch(10):
        assert peak_mib(service) < 300


def test_an_idle_node_stops_copying_a_column_that_outgrows_its_disk(service):
    texts = pa.array([random.Random(0).randbytes(350).hex()] * 1000)
    rows = pa.table({"id": range(200_000), "config": pa.chunked_array([texts] * 200)})
    service.index(table_of_one_file(service.lake, rows), "--filter=id")
    before = service.lake.store_stats(key="rows.parquet")["requests"]
    for _ in watch(120):
        assert service.lake.store_stats(key="rows.parquet")["requests"] - before <= 8


def test_long_texts_after_nulls_are_indexed(service):
    logs = [pa.nulls(300, pa.string())] + [pa.array(["x" * 140_000] * 100)] * 80
    rows = pa.table({"id": range(8300), "log": pa.chunked_array(logs)})
    table = table_of_one_file(service.lake, rows)
    service.lake.lakepin("index", "create", "robots.frames", "--filter=id,log")

    def is_indexed():
        assert "unreadable" not in (service.folder / "indexer-0.log").read_text()
        url = f"{service.urls[0]}/v1/tables/robots.frames/search"
        request = {"count": True, "select": []}
        return service.http.post(url, json=request).json().get("count") == len(rows)

    eventually(is_indexed, every=0.5)
    assert service.search(table, filter="log IS NULL", count=True, select=[])["count"] == 300


def test_a_batch_of_frames_reserves_what_it_holds_for_its_reader(service):
    pictures = [random.Random(row).randbytes(300_000) for row in range(100)]
    table = service.lake.create_table(
        "robots.frames", pa.table({"id": range(100), "jpeg": pictures})
    )
    service.index(table, "--filter=id")
    queries = [{"filter": f"id = {number % 100}", "select": ["jpeg"]} for number in range(3000)]
    queries = [query | {"deadline_ms": 60_000} for query in queries]
    most_reserved, before = 0, peak_mib(service)
    with unread_reply(service, "batch", {"queries": queries}):
        for _ in watch(60, every=0.005):
            peak = peak_mib(service)
            most_reserved = max(most_reserved, reserved_mib(service))
            assert peak - before < most_reserved + 200


def test_batches_of_frames_fit_in_the_documented_memory_as_a_limit_on_addresses(service):
    pictures = [random.Random(row).randbytes(300_000) for row in range(400)]
    rows, small_pages = {"id": range(400), "jpeg": pictures}, {"write.parquet.page-row-limit": "4"}
    table = service.lake.create_table("robots.frames", pa.table(rows), properties=small_pages)
    service.nodes[0].kill()
    service.nodes[0].wait()
    serve = [LAKEPIN, "serve", f"--listen={service.addresses[0]}"]
    # That is `ulimit -v`, which counts all that `ulimit -d` does and more.
    limited = ["prlimit", f"--as={(16 + 3072) << 20}", *serve]
    node = service.start(
        "limited-node", limited, LAKEPIN_THREADS="16", LAKEPIN_CACHE_DISK="2560MiB"
    )
    service.index(table, "--filter=id")
    queries = [{"filter": f"id = {number % 400}", "select": ["jpeg"]} for number in range(3000)]
    with ExitStack() as stack:
        batch = partial(unread_reply, service, "batch", {"queries": queries}, ARROW)
        replies = [stack.enter_context(batch()) for _ in range(16)]
        hits = [len(pa.ipc.open_stream(reply.raw).read_all()) for reply in replies * 20]
    # The batches compete for memory, so a query may be refused.
    assert node.poll() is None and sum(hits) > len(hits) / 2


def test_an_indexer_under_a_limit_on_addresses_reads_many_local_delete_files(service, tmp_path):
    rows, location = pa.table({"id": range(1000)}), f"file://{tmp_path}/frames"
    table = service.lake.create_table("robots.frames", rows, location=location)
    service.indexers[0].kill()
    service.start("limited-indexer", ["prlimit", f"--as={256 << 30}", LAKEPIN, "indexer"])
    service.index(table, "--filter=id")
    for ids in np.arange(900).reshape(3, -1):
        writer.commit(table, [writer.equality_deletes(table, id=[row]) for row in ids])
        service.catch_up(table)
    assert service.search(table, count=True, select=[])["count"] == 100


def test_a_batch_of_large_answers_waits_for_its_reader(service):
    pictures = [random.Random(row).randbytes(300_000) for row in range(100)]
    table = service.lake.create_table(
        "robots.frames", pa.table({"id": range(100), "jpeg": pictures})
    )
    service.index(table, "--filter=id")
    query = {"select": ["jpeg"], "limit": 10, "deadline_ms": 60_000}
    queries = [query | {"filter": f"id >= {number % 90}"} for number in range(350)]
    with unread_reply(service, "batch", {"queries": queries}, ARROW) as reply:
        eventually(lambda: waits_for_reader(service))
        # That leaves room for the largest page, which a reader may ask for before it reads on.
        assert reserved_mib(service) < 300
        hits = [len(pa.ipc.open_stream(reply.raw).read_all()) for _ in queries]
    assert hits == [10] * len(queries)


def test_a_batch_whose_reader_pauses_leaves_its_places_in_the_lane(service):
    notes = [random.Random(row).randbytes(10_000).hex() for row in range(100)]
    table = service.lake.create_table("robots.frames", pa.table({"id": range(100), "notes": notes}))
    service.index(table, "--filter=id")
    queries = [{"filter": f"id = {number % 100}", "limit": 1} for number in range(5000)]
    with unread_reply(service, "batch", {"queries": queries}):
        eventually(lambda: reserved_mib(service) > 10)
        # After a minute, the node would hang up on the reader.
        assert any(waits_for_reader(service) for _ in watch(50))


def test_groups_in_the_order_of_a_column_take_no_more_memory_on_many_segments(service):
    episodes = np.random.default_rng(0).integers(3000, size=600_000)
    uris = [random.Random(row).randbytes(100).hex() for row in range(len(episodes))]
    rows = pa.table({"episode": episodes, "uri": uris})
    table = service.lake.create_table("robots.frames", rows)
    service.index(table, "--filter=episode,uri", "--max-segment-rows=20000")
    service.search(table, order_by="uri", distinct_by="episode", select=[])
    before = peak_mib(service)
    answer = service.search(
        table, order_by="uri", distinct_by="episode", limit=900, select=["episode"]
    )
    firsts = dict.fromkeys(rows.sort_by("uri")["episode"].to_pylist())
    assert [hit["row"]["episode"] for hit in answer["hits"]] == list(firsts)[:900]
    assert peak_mib(service) - before < 250


@pytest.mark.parametrize(
    ("query", "status"),
    [({"select": ["config"]}, 413), ({"select": [], "order_by": "config"}, 413)],
)
def test_a_long_text_that_repeats_is_refused_before_it_is_written_out(service, query, status):
    texts = pa.array([random.Random(0).randbytes(250_000).hex()] * 50)
    rows = pa.table({"id": range(3000), "config": pa.chunked_array([texts] * 60)})
    service.index(table_of_one_file(service.lake, rows), "--filter=config")
    with pytest.raises(Refused) as refusal:
        service.search("robots.frames", limit=3000, **query)
    assert refusal.value.status == status
    assert peak_mib(service) < 1400


def test_json_that_outgrows_its_rows_is_reserved(service):
    flags = {f"flag_{number}_{'x' * 1000}": [True] * 10_000 for number in range(10)}
    table = service.lake.create_table("robots.frames", pa.table({"id": range(10_000)} | flags))
    service.index(table, "--filter=id")
    with unread_reply(service, "search", {"limit": 10_000, "deadline_ms": 60_000}) as reply:
        assert reserved_mib(service) >= int(reply.headers["Content-Length"]) >> 20 > 90


@pytest.mark.parametrize("kind", ["strings", "lists"])
def test_long_filter_values_are_cut_into_segments_that_fit_in_memory(service, kind):
    if kind == "strings":
        values = [f"{row} {'the cup slipped ' * 94}" for row in range(240_000)]
        one_row = f"long = '{values[7]}'"
    else:
        elements = np.append(-1, np.arange(24_000_000 - 1) % 100).astype("int32")
        values = pa.ListArray.from_arrays(range(0, len(elements) + 1, 100), elements)
        one_row = "list_contains(long, -1)"
    table = table_of_one_file(service.lake, pa.table({"id": range(240_000), "long": values}))
    service.indexers[0].kill()
    indexer = service.start("small-indexer", [LAKEPIN, "indexer", "--memory=256MiB"])
    service.index(table, "--filter=long")
    assert service.search(table, filter=one_row, count=True, select=[])["count"] == 1
    assert peak_mib(service, indexer) < 450


def test_an_indexer_takes_turns_with_huge_pages_of_text(service):
    logs = pa.table(
        {"id": range(10_000), "log": [f"{row} {'x' * 20_000}" for row in range(10_000)]}
    )
    table = service.lake.create_table("robots.frames", logs, properties=NO_STATISTICS)
    for _ in range(5):
        table.append(logs)
    service.indexers[0].kill()
    indexer = service.start("small-indexer", [LAKEPIN, "indexer", "--memory=512MiB"])
    service.index(table, "--text=log")
    assert service.search(table, text={"query": "7"}, count=True, select=[])["count"] == 6
    assert peak_mib(service, indexer) < 512 + 256


@pytest.mark.parametrize("repeats, most_mib", [(1000, 200), (400, 80)])
def test_a_page_that_is_huge_only_once_it_is_decompressed_is_read_in_bounded_memory(
    service, repeats, most_mib
):
    logs = [f"{row} {'the cup slipped ' * repeats}" for row in range(20_000)]
    table = service.lake.create_table("robots.frames", pa.table({"id": range(20_000), "log": logs}))
    service.index(table, "--filter=id")
    before = peak_mib(service)
    for row in (7, 2500):
        [hit] = service.search(table, filter=f"id = {row}", select=["log"])["hits"]
        assert hit["row"]["log"] == logs[row]
    assert peak_mib(service) - before < most_mib


def test_a_huge_page_of_short_texts_is_cached_in_bounded_memory(tmp_path):
    logs = [f"{row} {'the cup slipped ' * 60}" for row in range(120_000)]
    rows = pa.table({"id": range(len(logs)), "log": logs})
    one_page = {"use_dictionary": False, "data_page_size": 1 << 30, "max_rows_per_page": 1 << 30}
    with Lake(tmp_path, commits=True) as lake:
        service = Service(lake, nodes=1, memory="16MiB")
        table = table_of_one_file(lake, rows, **one_page)
        before = peak_mib(service)
        service.index(table, "--filter=id")

        def is_cached(row):
            reads = lake.store_stats(key=".parquet")["requests"]
            [hit] = service.search(table, filter=f"id = {row}", select=["log"])["hits"]
            assert hit["row"]["log"] == logs[row]
            return lake.store_stats(key=".parquet")["requests"] == reads

        for row in (7, 60_000, 119_999):
            eventually(partial(is_cached, row))
        assert peak_mib(service) - before < 80


def test_one_client_holds_three_quarters_of_the_memory_for_queries_at_most(service):
    notes = [random.Random(row).randbytes(10_000).hex() for row in range(2000)]
    table = service.lake.create_table(
        "robots.frames", pa.table({"id": range(2000), "notes": notes})
    )
    service.index(table, "--filter=id")
    bulk, heavy, light = {"limit": 2000, "priority": "bulk"}, {"limit": 1001}, {"limit": 400}
    with ExitStack() as replies:
        for query in [bulk] * 10 + [heavy] * 6 + [light] * 6:
            replies.enter_context(unread_reply(service, "search", query | {"deadline_ms": 60_000}))
            assert reserved_mib(service) <= 1152


def test_a_page_of_lists_of_pictures_is_read_in_bounded_memory(service):
    pictures = [random.Random(row).randbytes(15_000).hex().encode() for row in range(9000)]
    cameras = pa.ListArray.from_arrays(range(0, 9001, 3), pa.array(pictures))
    rows = pa.table({"id": range(3000), "cameras": cameras})
    table = service.lake.create_table("robots.frames", rows)
    service.index(table, "--filter=id")
    before = peak_mib(service)
    for row in (7, 2500):
        assert service.search(table, filter=f"id = {row}", select=["cameras"])["hits"]
    assert peak_mib(service) - before < 200


def test_large_facets_take_no_more_memory_as_arrow_than_as_json(service):
    names = [f"count_{number}" for number in range(8)]
    rows = pa.table(dict.fromkeys(names, pa.array(range(90_000))))
    service.index(service.lake.create_table("robots.frames", rows), f"--filter={','.join(names)}")
    request = {"facets": names, "select": [], "deadline_ms": 60_000}
    facets = service.search("robots.frames", **request)["facets"]
    before = peak_mib(service)
    url = f"{service.urls[0]}/v1/tables/robots.frames/search"
    stream = pa.ipc.open_stream(service.http.post(url, json=request, headers=ARROW).content)
    assert json.loads(stream.schema.metadata[b"facets"]) == facets
    assert peak_mib(service) - before < 300


def table_of_long_tasks(service, rows, length):
    tasks = [f"{number} {'x' * length}" for number in range(10)]
    column = pa.chunked_array([pa.array(tasks * 10)] * (rows // 100))
    table = table_of_one_file(service.lake, pa.table({"id": range(rows), "task": column}))
    service.index(table, "--filter=id,task")
    return table, tasks


def test_extremes_of_long_texts_are_refused_before_they_are_copied(service):
    table, tasks = table_of_long_tasks(service, 10_000, 8000)
    before = peak_mib(service)
    # No two of these share their work.
    texts = ["task", "lower(task)", "upper(task)", "lower(upper(task))", "upper(lower(task))"]
    extremes = [f"{extreme}({text})" for text in texts for extreme in ("min", "max")]
    request = {"limit": 0, "group_by": ["id"], "aggregates": {it: it for it in extremes}}
    with pytest.raises(Refused) as refusal:
        service.search(table, **request)
    assert refusal.value.status == 413 and peak_mib(service) - before < 1152
    groups = service.search(table, **request, filter="id < 10")["aggregates"]
    assert [group["values"]["max(task)"] for group in groups] == tasks


def test_nested_subqueries_hold_a_long_list_once(service):
    """H136."""
    table = service.lake.create_table("robots.nested", pa.table({"id": range(10)}))
    service.index(table, "--filter=id")

    def growth_mib(depth):
        sql = f"id IN ({','.join(f'-{n}' for n in range(100_000))})"
        for _ in range(depth):
            sql = f"id IN (SELECT id FROM robots.nested WHERE {sql})"
        before = peak_mib(service)
        assert len(mine(service, table, filter=sql, deadline_ms=60_000)) == 1
        return peak_mib(service) - before

    growth_mib(1)
    assert growth_mib(16) < 150


def test_windows_by_a_long_text_hold_each_text_once(service):
    table, _ = table_of_long_tasks(service, 50_000, 8000)
    before, window = peak_mib(service), {"by": "task", "order": "id", "around": "10"}
    mined = mine(service, table, limit=50_000, select=["id"], window=window, deadline_ms=60_000)
    assert len(mined) == 50_000 and len(mined["_clip"].unique()) == 10
    assert peak_mib(service) - before < 200


def test_queries_of_episodes_by_a_long_text_are_answered_or_refused_in_bounded_memory(service):
    """The texts of all rows would take 1.6 GB."""
    table, tasks = table_of_long_tasks(service, 200_000, 8000)
    first = {"exact": str(table.refresh().metadata.current_snapshot_id)}
    itself = {"join": {"own": {"table": "robots.frames", "on": ["id"]}}}
    clips = {"by": ["task"], "order": "id", "steps": ["id % 3 = 0", "id % 3 = 1"], "within": 99}
    before, select = peak_mib(service), {"select": ["id"]}
    assert len(service.search(table, sample={"seed": 1, "key": ["task"]}, **select)["hits"]) == 10
    assert len(mine(service, table, per={"task": 3}, limit=99, **select)) == 30
    assert service.search(table, clips=clips, count=True, **select)["count"] == 10
    with pytest.raises(Refused, match=r"413 too_large: join\.own: .* narrow the filter"):
        service.search(table, facets=["own.task"], limit=0, **itself)

    table.append(pa.table({"id": [0, 199_999], "task": tasks[:2]}))
    service.catch_up(table)
    since = {"snapshot": first, "key": ["id", "task"]}
    assert service.search(table, since=since, count=True, **select)["count"] == 1
    assert peak_mib(service) - before < 300
