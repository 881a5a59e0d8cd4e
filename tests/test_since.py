"""`since`: a row is new if it matches now, and no row with its key matched back then."""

import itertools
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.scan import live_rows
from harness import LAKEPIN, Lake, Oracle, Refused, Service, eventually, frames
from harness.mining import mine
from harness.queries import FILTERS, TEXTS
from harness.small import refusal
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.types import DecimalType, LongType

import lakepin

CONSENTS = True
COLUMNS = "--filter=frame_id,episode_id,step,captured_at,model,reviewed,force"
INDEX = ["--vector=embedding", "--text=notes", COLUMNS, "--max-segment-rows=300"]
KEYS = [["frame_id"], ["frame_id"], ["episode_id"], ["force"], ["episode_id", "step"]]
KEYS += [["model", "step", "reviewed"], ["force", "model"]]


def rows_of(ids, seed=0):
    """Frames of episodes that are interleaved, so that each lies in many segments."""
    rows, ids = frames(0, len(ids), seed=seed), np.array(ids)
    for name, values in {"frame_id": ids, "episode_id": ids // 400 * 7 + ids % 9}.items():
        at = rows.schema.get_field_index(name)
        rows = rows.set_column(at, name, pa.array(values, rows.schema.field(at).type))
    return rows.append_column("step", pa.array(ids % 400 // 9))


def head_of(table):
    return str(table.refresh().current_snapshot().snapshot_id)


def since(snapshot, *key):
    return {"snapshot": {"exact": snapshot}, "key": list(key or ["frame_id"])}


def ids_of(answer):
    return sorted(hit["row"]["frame_id"] for hit in answer["hits"])


def small_table(lake, service, name, rows=40):
    table = lake.create_table(name, rows_of(range(rows)))
    service.index(table, *INDEX)
    return table


@pytest.fixture(scope="module")
def history(lake, service):
    """A table, and a full scan of each snapshot that it has had."""
    table, rng = lake.create_table("since.frames", rows_of(range(900))), random.Random(1)
    service.index(table, *INDEX)
    scans = {}

    def note():
        service.catch_up(table)
        scans[head_of(table)] = Oracle(live_rows(table))

    def replace(ids, seed):
        """Gives the rows of `ids` other values, as a late label does."""
        deletes = writer.equality_deletes(table.refresh(), frame_id=ids)
        writer.commit(table, [deletes, *writer.files_of(table, rows_of(ids, seed))])

    def delete_some():
        file = rng.choice(live_rows(table.refresh())["_file"].to_pylist())
        writer.commit(table, [writer.position_deletes(table, file, range(3, 40, 2))])

    note()
    for change in [
        lambda: writer.append(table, rows_of(range(900, 1300), 1)),
        lambda: replace(rng.sample(range(1300), 150), 2),
        delete_some,
        lambda: writer.compact(table),
        lambda: writer.append(table, rows_of(range(1300, 1700), 3)),
        delete_some,
        lambda: replace(rng.sample(range(1700), 200), 4),
    ]:
        change()
        note()
    return table, scans


def new_ids(now, then, request, key, earlier_filter=None):
    """Those of the rows of `now` whose keys did not match in `then`, as DuckDB compares them."""
    matching = {part: request[part] for part in ["text"] if part in request}
    example = request.get("vector", {}).get("like", "false")
    matching["filter"] = f"({earlier_filter or request.get('filter', 'true')}) AND NOT ({example})"
    if "max_distance" in (vector := request.get("vector", {})):
        had_it = f"{example} AND embedding IS NOT NULL"
        source = then if then.where(had_it) else now
        values = (
            vector.get("values") or source.vectors("embedding")[source.where(had_it)[0]].tolist()
        )
        matching["vector"] = {"values": values, "max_distance": vector["max_distance"]}
    elif vector:
        matching["filter"] += " AND embedding IS NOT NULL"
    matched = pa.array([row for row, _ in then.ranking(matching)], pa.int64())
    now.sql.register("matched", then.rows.select(key).take(matched))
    same = " AND ".join(f"rows.{it} IS NOT DISTINCT FROM matched.{it}" for it in key)
    query = f"SELECT frame_id FROM rows WHERE NOT EXISTS (FROM matched WHERE {same})"
    return [id for (id,) in now.sql.execute(query).fetchall()]


def test_random_queries_equal_the_difference_of_two_scans(service, history):
    (table, scans), rng, with_hits = history, random.Random(2), 0
    for _ in range(120):
        first, last = (list(scans)[at] for at in sorted(rng.choices(range(len(scans)), k=2)))
        now, key = scans[last], rng.choice(KEYS)
        example = rng.choice(now.where("embedding IS NOT NULL"))
        like = {"like": f"frame_id = {now.rows['frame_id'][example]}"}
        values = {"values": [rng.gauss(0, 1) for _ in range(32)]}
        within = {"max_distance": rng.choice([0.3, 0.9])}
        parts = {
            "vector": rng.choice([None, None, like, like | within, values | within]),
            "text": rng.choice([None, {"query": rng.choice(TEXTS)}]),
            "filter": rng.choice([None, rng.choice(FILTERS)]),
            "distinct_by": rng.choice([None, None, None, "episode_id"]),
        }
        request = {name: part for name, part in parts.items() if part}
        request |= {"count": True, "facets": ["model"], "exact": True, "limit": 20}
        answer = service.search(
            table, **request, snapshot={"exact": last}, since=since(first, *key)
        )
        listed = ", ".join(map(str, [-1, *new_ids(now, scans[first], request, key)]))
        sql = f"({request.get('filter', 'true')}) AND frame_id IN ({listed})"
        now.check(request | {"filter": sql}, answer)
        assert answer["since"]["id"] == first and "side_snapshots" not in answer
        with_hits += bool(answer["hits"])
    assert with_hits > 50


def test_each_snapshot_has_its_own_time(service, history):
    """W602."""
    (table, scans), rng, aged = history, random.Random(3), 0
    times = sorted(set(list(scans.values())[-1].rows["captured_at"].drop_null().to_pylist()))
    clocked = ["captured_at < now()", "captured_at > now()", "captured_at < now() OR reviewed"]
    clocked += ["captured_at BETWEEN now() - INTERVAL 9 SECOND AND now()"]
    for _ in range(60):
        first, last = (list(scans)[at] for at in sorted(rng.choices(range(len(scans)), k=2)))
        before, after = (it.isoformat() for it in sorted(rng.choices(times, k=2)))
        sql, key = f"({rng.choice(clocked)}) AND ({rng.choice(FILTERS)})", rng.choice(KEYS)
        earlier, present = (sql.replace("now()", f"TIMESTAMPTZ '{it}'") for it in (before, after))
        request = {"count": True, "facets": ["model"], "limit": 20}
        named = {"snapshot": {"exact": last}, "since": since(first, *key) | {"now": before}}
        answer = service.search(table, filter=sql, now=after, **request, **named)
        listed = ", ".join(map(str, [-1, *new_ids(scans[last], scans[first], {}, key, earlier)]))
        scans[last].check(request | {"filter": f"({present}) AND frame_id IN ({listed})"}, answer)
        aged += first == last and answer["count"] > 0
    assert aged > 0


@pytest.mark.parametrize("change", ["nothing", "compaction", "merge", "upsert"])
def test_an_example_was_no_match(lake, service, change):
    """W603."""
    columns = {"frame_id": pa.int64(), "robot": pa.string(), "embedding": pa.list_(pa.float32())}
    table = lake.create_table(f"since.example_{change}", pa.schema(columns).empty_table())

    def add(*rows):
        return upsert(table, *(dict(zip(columns, row, strict=True)) for row in rows))

    first = add((1, "a", [1, 0, 0]), (2, "b", [0, 1, 0]), (3, "c", [1, 0, 0.1]))
    service.index(table, "--filter=frame_id,robot", "--vector=embedding")
    add((4, "a", [1, 0.1, 0]), (5, "b", [1, 0, 0.2]), (6, "c", [1, 0, 0.1]))
    if change in ["compaction", "merge"]:
        writer.compact(table)
    if change == "merge":
        for frame_id in range(10, 18):
            add((frame_id, "b", [0, 0, 1]))
            service.catch_up(table)
        eventually(lambda: service.status(table)["segments"] < 5)
    if change == "upsert":
        add((1, "a", [1, 0.01, 0]))
    service.catch_up(table)
    (hit,) = service.search(table, filter="frame_id = 1")["hits"]
    for like in ["frame_id = 1", f"_file = '{hit['file']}' AND _position = {hit['position']}"]:
        if change == "upsert" and "_file" in like:
            continue
        for within, new in [({"max_distance": 0.1}, [4, 5]), ({}, [4])]:
            vector = {"like": like} | within
            assert ids_of(service.search(table, vector=vector, since=since(first, "robot"))) == new


def test_the_earlier_snapshot_has_the_examples_vector_of_that_time(lake, service):
    """W780."""
    columns = pa.schema({"frame_id": pa.int64(), "embedding": pa.list_(pa.float32())})
    table = lake.create_table("since.corrected", columns.empty_table())
    vectors = [[1, 0], [1, 0.1], [0.1, 1], [1, 1]]
    first = upsert(table, *({"frame_id": id, "embedding": it} for id, it in enumerate(vectors)))
    service.index(table, "--filter=frame_id", "--vector=embedding")
    upsert(table, {"frame_id": 0, "embedding": [0, 1]})
    service.catch_up(table)
    vector = {"like": "frame_id = 0", "max_distance": 0.4}
    assert ids_of(service.search(table, vector=vector)) == [2, 3]
    assert ids_of(service.search(table, vector=vector, since=since(first))) == [2]


def test_a_tag_goes_before_a_time_or_an_id(lake, service):
    """W604."""
    table = small_table(lake, service, "since.tagged")
    first = head_of(table)
    second = writer.append(table, rows_of([40]))
    writer.append(table, rows_of([41]))
    service.catch_up(table)
    names = ["2020-01-01", "20270110", first]

    def search(*flags):
        fixed = ["search", "since.tagged", f"--url={service.urls[0]}", "--format=json"]
        return lake.lakepin(*fixed, *flags, check=False)

    def found(*flags):
        return ids_of(json.loads(search(*flags).stdout))

    assert found(f"--since={first}", "--since-key=frame_id") == [40, 41]
    for name in names:
        table.refresh().manage_snapshots().create_tag(second, name).commit()
        flags = [f"--since={name}", "--since-key=frame_id"]
        eventually(lambda flags=flags: "is not kept" in search(*flags).stderr)
        lake.lakepin("keep", "since.tagged", name)
        assert eventually(lambda flags=flags: search(*flags).returncode == 0 and found(*flags)) == [
            41
        ]
    own = "--filter=frame_id IN (SELECT frame_id FROM since.tagged WHERE frame_id > 39)"
    assert found(own, f"--side-snapshot=since.tagged={first}") == [40]


def test_a_compaction_adds_nothing(service, history):
    table, scans = history
    before, after = list(scans)[3:5]
    assert set(scans[before].rows["_file"]).isdisjoint(scans[after].rows["_file"])
    answer = service.search(table, snapshot={"exact": after}, since=since(before), count=True)
    assert answer["count"] == 0


def test_rising_keys_are_not_compared(service, history):
    table, scans = history
    before, after = list(scans)[4:6]
    request = {"snapshot": {"exact": after}, "count": True, "explain": True}
    answer = service.search(table, since=since(before), **request)
    assert answer["count"] == 400
    assert "subquery" not in [stage["name"] for stage in answer["explain"]["stages"]]


def test_pages_batches_and_mined_sets_keep_the_snapshot_of_a_moving_name(lake, service):
    table = small_table(lake, service, "since.moving")
    first = int(head_of(table))
    table.manage_snapshots().create_branch(first, "seen").commit()
    second = writer.append(table, rows_of(range(40, 70)))
    service.catch_up(table)
    request = {"since": {"snapshot": {"ref": "seen"}, "key": "frame_id"}, "select": ["frame_id"]}
    url = f"{service.urls[1]}/v1/tables/since.moving/batch"
    pages = service.pages(table, limit=7, **request)
    page, began = next(pages), service.http.post(url, json={"queries": [request | {"limit": 7}]})
    assert sorted(mine(service, table, limit=99, **request)["frame_id"].to_pylist()) == [
        *range(40, 70)
    ]

    table.refresh().manage_snapshots().create_branch(second, "seen").commit()
    assert service.search(table, **request)["hits"] == []
    assert sorted(id for it in [page, *pages] for id in ids_of(it)) == [*range(40, 70)]
    cursor = json.loads(began.text.splitlines()[0])["next_cursor"]
    assert len(service.search(table, cursor=cursor, limit=99, **request)["hits"]) == 23
    queries = [request | {"limit": 99}, {"count": True}, {"since": since(str(second))}]
    body = {"queries": queries, "resume": began.headers["Lakepin-Resume"]}
    lines = map(json.loads, service.http.post(url, json=body).text.splitlines()[:-1])
    resumed, plain, none = sorted(lines, key=lambda line: line["index"])
    assert (ids_of(resumed), plain["count"], none["hits"]) == ([*range(40, 70)], 70, [])
    with pytest.raises(Refused, match="cursor"):
        service.search(table, cursor=cursor, select=["frame_id"])


def test_columns_may_change_meanwhile(lake, service):
    table = small_table(lake, service, "since.changing")
    first = head_of(table)
    writer.append(table, rows_of(range(40, 50)))
    with table.update_schema() as update:
        update.rename_column("frame_id", "id").add_column("grade", LongType())
    lake.lakepin("index", "alter", "since.changing", "--add-filter=grade,video_uri", "--wait")
    graded = rows_of([3, 4]).rename_columns({"frame_id": "id"})
    writer.append(table, graded.append_column("grade", pa.array([1, None], pa.int64())))
    service.catch_up(table)

    def found(sql, key="id"):
        answer = service.search(table, filter=sql, since=since(first, key), limit=99)
        return sorted(hit["row"]["id"] for hit in answer["hits"])

    assert (found("grade = 1"), found("grade IS NULL")) == ([3], [*range(40, 50)])
    assert found("true", "grade") == [3]
    for sql, key in [("video_uri LIKE 's3%'", "id"), ("true", "video_uri")]:
        with pytest.raises(Refused, match="bad_request: since.snapshot: the index of that snap"):
            found(sql, key)


def test_a_field_that_a_list_has_gained_was_no_null_list(lake, service):
    """W500."""
    table = lake.create_table("since.gained", pa.table({"frame_id": [1], "seen": [[{"size": 2}]]}))
    service.index(table, "--filter=frame_id,seen.size")
    first = head_of(table)
    upsert(table, {"frame_id": 2, "seen": None})
    service.catch_up(table)
    table.update_schema().add_column(("seen", "grade"), LongType()).commit()
    lake.lakepin("index", "alter", "since.gained", "--add-filter=seen.grade", "--wait")
    service.catch_up(table)
    ungraded = "NOT list_contains(seen.grade, 1)"
    for node in service.nodes:
        eventually(lambda node=node: "seen.grade" in str(service.status(table, node)["index"]))
    assert ids_of(service.search(table, filter=ungraded)) == [1]
    with pytest.raises(Refused, match="since.snapshot: the index of that snapshot lacks"):
        service.search(table, filter=ungraded, since=since(first))


def upsert(table, *rows):
    """Returns the snapshot."""
    added = pa.Table.from_pylist(list(rows), schema_to_pyarrow(table.refresh().schema()))
    replaced = writer.equality_deletes(table, frame_id=[row["frame_id"] for row in rows])
    return str(writer.commit(table, [writer.data_file(table, added), replaced]))


@pytest.mark.parametrize("scale", [2, 3])
def test_digits_of_another_scale_are_not_compared(lake, service, scale):
    """W383."""
    columns = pa.schema({"frame_id": pa.int64(), "force": pa.decimal128(9, 2)})
    table = lake.create_table(f"since.scale_{scale}", columns.empty_table())
    first = upsert(table, *({"frame_id": id, "force": Decimal(id)} for id in range(5)))
    service.index(table, "--filter=frame_id,force")
    # The head's version would be built again with the new scale.
    upsert(table, {"frame_id": 0, "force": Decimal(0)})
    service.catch_up(table)
    with table.update_schema() as update:
        update.update_column("force", DecimalType(12, scale))
    upsert(table, {"frame_id": 8, "force": Decimal(9)})
    service.catch_up(table)
    assert ids_of(service.search(table, since=since(first))) == [8]
    for request in [
        {"since": since(first), "filter": "force >= 3"},
        {"since": since(first, "force")},
    ]:
        if scale == 2:
            assert ids_of(service.search(table, **request)) == [8]
        else:
            with pytest.raises(Refused, match="since.snapshot: the index of that snapshot"):
                service.search(table, **request)


def test_a_row_is_new_once_its_vector_can_be_found(lake, service):
    """W384."""
    columns = pa.schema({"frame_id": pa.int64(), "embedding": pa.list_(pa.float32())})
    table = lake.create_table("since.late_vectors", columns.empty_table())
    first = upsert(table, {"frame_id": 0, "embedding": [0, 1]}, {"frame_id": 1})
    service.index(table, "--filter=frame_id", "--vector=embedding")
    upsert(table, {"frame_id": 0, "embedding": [1, 1]}, {"frame_id": 1, "embedding": [1, 0]})
    service.catch_up(table)
    assert ids_of(service.search(table, since=since(first))) == []
    assert ids_of(service.search(table, since=since(first), vector={"values": [1, 0]})) == [1]

    upsert(table, *({"frame_id": id, "embedding": [1, 0, id]} for id in range(2, 9)))
    service.catch_up(table)
    with pytest.raises(Refused, match="since.snapshot: .* `embedding`"):
        service.search(table, since=since(first), vector={"values": [1, 0, 0]})


def test_what_cannot_be_answered_is_refused(lake, service):
    table = small_table(lake, service, "since.refused")
    expired = head_of(table)
    kept, abandoned = (writer.append(table, rows_of([id])) for id in (40, 41))
    service.catch_up(table)
    table.manage_snapshots().rollback_to_snapshot(kept).commit()
    head = str(writer.append(table, rows_of([42])))
    service.catch_up(table)
    kept, fused = since(str(kept)), {"vector": {"like": "frame_id = 1"}, "text": {"query": "cup"}}
    assert ids_of(service.search(table, since=kept)) == [42]
    for request, cause in [
        ({"since": since(str(abandoned))}, "400 .*since.snapshot: .* no ancestor"),
        ({"since": since(head), "snapshot": {"exact": expired}}, "400 .*no ancestor"),
        ({"since": since("7")}, "404 .*since.snapshot: the table has no snapshot 7"),
        ({"since": kept | {"snapshot": {"at_least": head}}}, "400 .*`exact`, `ref` or `as_of`"),
        ({"since": kept | {"key": []}}, "400 .*at least one column"),
        ({"since": kept | {"key": ["step"] * 5}}, "400 .*at most 4"),
        ({"since": kept | {"key": ["video_uri"]}}, "400 .*since.key: `video_uri`"),
        ({"since": kept, "rank": "fusion"} | fused, "400 .*since: under fusion"),
        ({"since": kept, "filter": "step IN (SELECT step FROM since.refused)"}, "400 .*another"),
    ]:
        with pytest.raises(Refused, match=cause):
            service.search(table, **request)


def test_an_expired_snapshot_is_refused_after_the_hold(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        service = Service(lake, nodes=1, LAKEPIN_HOLD_SECONDS="2")
        table = small_table(lake, service, "since.expired")
        first = head_of(table)
        writer.append(table, rows_of([40]))
        service.catch_up(table)
        writer.expire(table, int(first))
        said = eventually(lambda: refusal(service, table, since=since(first)))
        assert "snapshot_expired: since.snapshot: " in said


def test_an_export_repeats_after_its_name_has_moved(lake, service, tmp_path):
    table = small_table(lake, service, "since.exported")
    table.manage_snapshots().create_branch(int(head_of(table)), "seen").commit()
    second = writer.append(table, rows_of(range(40, 70)))
    service.catch_up(table)
    flags = ["since.exported", f"--url={service.urls[0]}", "-o"]
    asked = ["--since=seen", "--since-key=episode_id,step"]
    paths = [tmp_path / f"{it}.parquet" for it in range(4)]
    lake.lakepin("search", *flags, paths[0], *asked, "--all")
    lake.lakepin("mine", *flags, paths[1], *asked, "--limit=99", "--like=frame_id = 1")
    kept = lake.lakepin("search", *flags, paths[2], *asked, "--keep=a", check=False)
    assert kept.returncode == 2 and "--keep cannot keep the snapshot of --since" in kept.stderr
    with lakepin.Client(service.urls) as client:
        frames = client.table("since.exported")
        query = {"since": {"ref": "seen"}, "since_key": ["episode_id", "step"]}
        frames.export(paths[2], page_rows=7, **query)
        frames.mine(limit=99, like="frame_id = 1", **query).to_parquet(paths[3])
        table.refresh().manage_snapshots().create_branch(second, "seen").commit()
        for path, command in zip(paths, itertools.cycle(["search", "mine"])):
            lake.lakepin(command, *flags, tmp_path / "again.parquet", "--repeat", path)
            rows = frames.repeat(path, tmp_path / "again.parquet").rows
            assert rows > 25 and pc.min(pq.read_table(path)["frame_id"]).as_py() >= 40


def test_both_clients_follow_each_match_once(lake, service, tmp_path):
    table = small_table(lake, service, "since.followed")
    first, printed = head_of(table), tmp_path / "printed"
    flags = [f"--url={','.join(service.urls)}", f"--since={first}", "--since-key=frame_id"]
    flags += ["--filter=step < 99", "--follow", "--limit=4", "--format=jsonl"]

    def has_printed(count):
        return printed.read_text().count("\n") >= count

    with (
        printed.open("w") as output,
        lakepin.Client(service.urls) as client,
        subprocess.Popen(
            [LAKEPIN, "search", "since.followed", *flags], stdout=output, env=lake.environment
        ) as command,
    ):
        query = {"since": first, "since_key": "frame_id", "filter": "step < 99", "limit": 4}
        try:
            with closing(client.table("since.followed").follow(every_s=0.1, **query)) as pages:
                followed = (row["frame_id"] for page in pages for row in page.to_list())
                for start in (40, 50, 60):
                    writer.append(table, rows_of(range(start - 5, start + 10), seed=start))
                    writer.compact(table)
                    assert sorted(itertools.islice(followed, 10)) == [*range(start, start + 10)]
                    # To a follower that passed over this round, both rows of a key would be new.
                    eventually(lambda count=start - 30: has_printed(count) or command.poll())
        finally:
            command.terminate()
    rows = [json.loads(line)["row"] for line in printed.read_text().splitlines()]
    assert sorted(row["frame_id"] for row in rows) == [*range(40, 70)]
    for more in ["--ref=main", "--allow-partial", "--format=parquet"]:
        refused = lake.lakepin("search", "since.followed", *flags[:-1], more, check=False)
        assert refused.returncode == 2 and "--follow" in refused.stderr


def test_both_clients_follow_main_from_a_head_that_is_not_indexed_yet(lake, service):
    """B502."""
    table, url = small_table(lake, service, "since.busy"), service.urls[0]
    flags = ["--since=main", "--since-key=frame_id", "--max-staleness-ms=600000", "--format=jsonl"]
    query = {"since": {"ref": "main"}, "since_key": "frame_id", "max_staleness_ms": 600_000}

    def have_both_been_answered():
        clients = service.http.get(f"{url}/v1/queries").json()["clients"]
        begun = [it["client"] for it in clients if it["queries"] - it["failed"] > 1]
        return sum("follower" in name for name in begun) == 2

    def first_in_python():
        with lakepin.Client(url, client="python-follower") as client:
            return next(client.table("since.busy").follow(**query)).to_list()[0]

    service.indexers[0].kill()
    service.indexers[0].wait()
    writer.append(table, rows_of([40]))
    follow = [LAKEPIN, "search", "since.busy", "--follow", f"--url={url}", "--client=follower"]
    with (
        ThreadPoolExecutor() as threads,
        subprocess.Popen(follow + flags, stdout=subprocess.PIPE, env=lake.environment) as command,
    ):
        in_python = threads.submit(first_in_python)
        try:
            with ExitStack() as afterwards:
                afterwards.callback(service.start_indexer, 0)
                eventually(have_both_been_answered)
            assert json.loads(command.stdout.readline())["row"]["frame_id"] == 40
            assert in_python.result()["frame_id"] == 40
        finally:
            command.terminate()
