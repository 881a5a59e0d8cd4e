"""An alter of filter or text columns builds those alone, in segments, runs and levels."""

import random
import time
from statistics import mean

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import index_folder, index_objects, index_status, outcome
from changes.scan import live_rows
from harness import Oracle, eventually, vectors

NAME = "robots.frames"
# A directory of cells needs over 100,000 rows.
FILE_ROWS, FILES, EPISODE_ROWS = 12_000, 9, 100
INDEX = ["--vector=embedding", "--metric=l2", "--filter=frame_id", "--max-segment-rows=3000"]
WORDS = "towel towels cup cups lid lids spoon bowl drawer shelf".split()
STEMS = {"towels": "towel", "cups": "cup", "lids": "lid"}
SITES = [f"site{number}" for number in range(12)]


def rows(first, count, dimensions=8):
    """Episodes that each have one site and one text. A key is random."""
    rng, ids = np.random.default_rng(first), np.arange(first, first + count)
    episodes = np.arange(count) // EPISODE_ROWS
    total = episodes[-1] + 1
    centres = rng.normal(size=(total, dimensions))
    values = centres[episodes] + 0.1 * rng.normal(size=(count, dimensions))
    texts = np.array([" ".join(rng.choice(WORDS, rng.integers(1, 4))) for _ in range(total)])
    return pa.table(
        {
            "frame_id": ids,
            "site": pa.array(rng.choice(SITES, total)[episodes], mask=rng.random(count) < 0.02),
            "key": rng.integers(2**62, size=count),
            "notes": pa.array(texts[episodes], mask=rng.random(count) < 0.02),
            "embedding": vectors(values.astype(np.float32)),
        }
    )


def create(service, *flags, dimensions=8):
    table = service.lake.create_table(NAME, rows(0, 1).slice(0, 0))
    files = [rows(at * FILE_ROWS, FILE_ROWS, dimensions) for at in range(FILES)]
    writer.commit(table, [writer.data_file(table, file) for file in files])
    service.index(table, *INDEX, *flags)
    await_directories(service, table)
    return table


def await_directories(service, table):
    service.catch_up(table)
    for node in service.nodes:
        eventually(lambda node=node: service.status(table, node)["uncovered_segments"] <= 1)


def await_definition(service, table):
    """Waits until every node has the columns that were last asked for."""
    service.lake.lakepin("index", "alter", NAME, "--add-filter=frame_id", "--wait")
    wanted = index_status(service.lake, table)["index"]
    for node in service.nodes:
        eventually(lambda node=node: service.status(table, node)["index"] == wanted)
    await_directories(service, table)


def stemmed(scan):
    notes = scan["notes"]
    for word, stem in STEMS.items():
        notes = pc.replace_substring(notes, word, stem)
    return scan.set_column(scan.column_names.index("notes"), "notes", notes)


def check(service, table, columns, rng):
    """Compares queries on the indexed `columns` with a scan, and returns how they were answered."""
    scan = live_rows(table.refresh())
    oracle = Oracle(stemmed(scan) if "stem" in columns else scan, metric="l2")
    restrictions = [{}]
    if "site" in columns:
        sites = [f"site = '{site}'" for site in rng.sample(SITES, 2)]
        restrictions += [{"filter": it} for it in [*sites, f"NOT {sites[0]}", "site IS NULL"]]
    if "key" in columns:
        restrictions += [{"filter": f"key = {scan['key'][rng.randrange(len(scan))]}"}]
    if "notes" in columns:
        restrictions += [{"text": {"query": it}} for it in ["towel", "cup lid", '"bowl cup"']]
    recalls, explains = [], []
    for restriction in restrictions:
        facets = {"facets": ["site"], "order_by": "site"} if "site" in columns else {}
        requests = [{"count": True}, facets]
        requests += [{"vector": {"like": f"frame_id = {it}"}} for it in examples(scan, rng)]
        for request in requests:
            request = request | restriction | {"select": ["frame_id"]}
            answer = service.search(table, explain=True, **request)
            recalls.append(oracle.check(request, answer))
            explains.append(answer["explain"])
    assert mean(recalls) >= 0.97
    return explains


def examples(scan, rng):
    return [scan["frame_id"][rng.randrange(len(scan))] for _ in range(2)]


def traffic(service, table, *flags):
    """The bytes of data files that an alter reads, and those that it adds to the index."""
    lake, folder = service.lake, index_folder(service.lake, table)
    before = index_objects(folder)
    lake.store("reset")
    lake.lakepin("index", "alter", NAME, *flags, "--wait")
    read = lake.store_stats(client="^indexer$", key="parquet$")["bytes_read"]
    await_definition(service, table)
    return read, sum(size for path, size in index_objects(folder).items() if path not in before)


def test_a_column_costs_a_column(own_service):
    service = own_service()
    table = create(service, dimensions=128)
    data_bytes = sum(task.file.file_size_in_bytes for task in table.scan().plan_files())
    index_bytes, segments = map(service.status(table).get, ["index_bytes", "segments"])
    # Each segment reads the last 64 KiB of its file, for the footer.
    most_read = segments * 2**16 + data_bytes / 200
    for flag in ["--add-filter=site", "--add-text=notes", "--stem=notes"]:
        read, written = traffic(service, table, flag)
        assert 0 < read < most_read and written < index_bytes / 20, flag
    explains = check(service, table, {"site", "notes", "stem"}, random.Random(1))
    assert any(explain.get("entries_scanned") for explain in explains)
    service.lake.lakepin("verify", NAME)

    read, written = traffic(service, table, "--remove=site,notes")
    assert read == 0 and written < index_bytes / 500
    assert service.status(table)["index_bytes"] < 1.02 * index_bytes


def test_cold_queries_take_the_waves_that_they_take_after_a_fresh_build(own_service):
    service = own_service(memory="0", disk="0")
    lake, columns = service.lake, ["--filter=site,key", "--text=notes"]

    def waves():
        # A stalled step loses its session, and so reads again.
        runs = [check(service, table, {"site", "key", "notes"}, random.Random(2)) for _ in "ab"]
        return [min(it["waves"] for it in same) for same in zip(*runs, strict=True)]

    table = create(service)
    lake.lakepin("index", "alter", NAME, "--add-filter=site,key", "--add-text=notes")
    await_definition(service, table)
    supplemented = waves()
    lake.lakepin("index", "drop", NAME, "--force", "--purge")
    eventually(lambda: all(outcome(service, table, node=it) != "ok" for it in service.nodes))
    service.index(table, *INDEX, *columns)
    await_directories(service, table)
    assert max(supplemented) <= max(waves())


class Changes:
    """What writers do to the table while its index is altered."""

    def __init__(self, table, rng):
        self.table, self.rng, self.next_id = table, rng, FILES * FILE_ROWS

    def any(self):
        self.rng.choice([self.append, self.delete, self.relabel, self.reorder])()

    def append(self):
        count = self.rng.choice([300, 4000])
        writer.commit(self.table, [writer.data_file(self.table, rows(self.next_id, count))])
        self.next_id += count

    def delete(self):
        file = self.some_file()
        positions = self.rng.sample(range(file.record_count), 100)
        writer.commit(self.table, [writer.position_deletes(self.table, file.file_path, positions)])

    def relabel(self):
        """Copy on write, which changes only columns that may not be indexed just then."""

        def change(old):
            is_changed = pa.array(old["frame_id"].to_numpy() // EPISODE_ROWS % 7 == 0)
            for name, value in [("site", self.rng.choice([*SITES, None])), ("notes", "cup lids")]:
                values = pc.if_else(is_changed, pa.scalar(value, old[name].type), old[name])
                old = old.set_column(old.column_names.index(name), name, values)
            return old

        self.rewrite(change)

    def reorder(self):
        self.rewrite(lambda old: old[::-1])

    def rewrite(self, change):
        location = self.some_file().file_path
        new = change(pq.read_table(self.table.io.new_input(location).open()))
        writer.commit(self.table, [writer.data_file(self.table, new)], {location})

    def some_file(self):
        files = [task.file for task in self.table.refresh().scan().plan_files()]
        return self.rng.choice(sorted(files, key=lambda file: file.lower_bounds[1]))


def some_alter(columns, rng):
    """Flags that change one or two columns. `columns` becomes what is then indexed."""
    flags = []
    for column in rng.sample(["site", "key", "notes"], rng.randint(1, 2)):
        if column not in columns:
            flags += [f"--add-{'text' if column == 'notes' else 'filter'}={column}"]
            columns.add(column)
        elif column == "notes" and "stem" not in columns:
            flags += ["--stem=notes"]
            columns.add("stem")
        else:
            flags += [f"--remove={column}"]
            columns -= {column, "stem"} if column == "notes" else {column}
    return flags


@pytest.mark.parametrize("seed", [1, 2])
def test_answers_equal_a_scan_through_alters_commits_and_kills(own_service, seed):
    service, rng, columns = own_service(), random.Random(seed), {"notes"}
    table = create(service, "--text=notes")
    changes = Changes(table, rng)
    # Slow reads give the commits and the kills time to fall into an alter.
    service.lake.store("config", min_ms=0, max_ms=15)
    for _ in range(6):
        service.lake.lakepin("index", "alter", NAME, *some_alter(columns, rng))
        for _ in range(rng.randint(1, 3)):
            changes.any()
            assert outcome(service, table, filter="frame_id < 9", count=True) == "ok"
        if rng.random() < 0.4:
            time.sleep(rng.random())
            service.indexers[0].kill()
            service.indexers[0].wait()
            service.start_indexer(0)
        await_definition(service, table)
        check(service, table, columns, rng)
    service.lake.lakepin("verify", NAME)


def test_rows_that_change_during_a_long_alter_are_read_again(own_service):
    """Meanwhile rows are matched without the new columns, so these ones move with other values."""
    service, rng = own_service(), random.Random(3)
    table = create(service)
    lake, changes = service.lake, Changes(table, rng)
    # The first round then takes too long to be the last.
    stall = {"fault": "stall", "stall_ms": 400, "client": "^indexer$", "key": "parquet$"}
    lake.store("reset")
    lake.store("faults", [stall])
    lake.lakepin("index", "alter", NAME, "--add-filter=site", "--add-text=notes")
    eventually(lambda: lake.store_stats(client="^indexer$", key="parquet$")["requests"])
    for change in [changes.relabel, changes.relabel, changes.append]:
        change()
    await_definition(service, table)
    check(service, table, {"site", "notes"}, rng)
    lake.lakepin("verify", NAME)
