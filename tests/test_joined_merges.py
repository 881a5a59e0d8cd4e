"""Segments whose rows arrived episode after episode are merged without the table's files."""

import numpy as np
import pyarrow as pa
from harness import LAKEPIN, Service, eventually
from harness.recall import Ask, ExactSearch, unit

FRAMES, DIMENSIONS = 100, 16
FIRST_ROWS, COMMIT_ROWS, COMMITS = 210_000, 34_000, 4
WORDS = np.array(["cup slipped", "slipped cup cup", "the cup held"])


def test_a_merge_of_ordered_commits_reads_no_data_file_and_keeps_every_row(lake):
    rng, ids = np.random.default_rng(1), np.arange(FIRST_ROWS + COMMITS * COMMIT_ROWS)
    starts, drifts = rng.standard_normal((2, len(ids) // FRAMES, 1, DIMENSIONS), dtype=np.float32)
    drift = 0.2 * drifts * np.linspace(-1, 1, FRAMES, dtype=np.float32)[:, None]
    values, has_vector = unit((starts + drift).reshape(-1, DIMENSIONS)), ids % 1009 > 0

    def rows(first, count):
        own = ids[first : first + count]
        offsets = pa.array(np.r_[0, np.cumsum(DIMENSIONS * has_vector[own])], pa.int32())
        embedding = pa.ListArray.from_arrays(offsets, values[own[has_vector[own]]].ravel())
        return pa.table({"id": own, "notes": WORDS[own % 3], "embedding": embedding})

    table = lake.create_table("joined.frames", rows(0, FIRST_ROWS))
    service = Service(lake, nodes=1, indexers=0)
    # A table of this size has segments of up to 125,000 rows, which three of the commits fill.
    indexer = [LAKEPIN, "indexer", "--least-table-rows=1500000"]
    service.start("indexer-0", indexer, AWS_ACCESS_KEY_ID="indexer")
    service.index(table, "--vector=embedding", "--text=notes", "--filter=id")
    # New segments take their centre from the directory's tree.
    log = service.folder / "indexer-0.log"
    eventually(lambda: "published" in log.read_text().partition("directory of cells is ready")[2])
    segments, is_live = service.status(table)["segments"], np.ones(len(ids), bool)

    def delete(first):
        table.refresh().delete(f"id >= {first} AND id < {first + 250}")
        is_live[first : first + 250] = False
        service.catch_up(table)

    for commit in range(COMMITS):
        if commit == 2:
            delete(FIRST_ROWS + 1000)
            files = [task.file.file_path.rpartition("/")[2] for task in table.scan().plan_files()]
            lake.store(
                "faults", [{"fault": "forbidden", "client": "indexer", "key": "|".join(files)}]
            )
        table.refresh().append(rows(FIRST_ROWS + commit * COMMIT_ROWS, COMMIT_ROWS))
        service.catch_up(table)
    eventually(lambda: service.status(table)["segments"] == segments + 2)
    lake.store("faults", [])

    # A rewritten file's rows are found again by the fingerprints that the merge has copied.
    delete(FIRST_ROWS + COMMIT_ROWS + 1000)
    assert service.status(table)["segments"] == segments + 2
    lake.lakepin("verify", "joined.frames")
    answer = service.search(
        table, text={"query": '"slipped cup"'}, filter=f"id >= {FIRST_ROWS}", count=True
    )
    assert answer["count"] == (is_live & (ids >= FIRST_ROWS) & (ids % 3 == 1)).sum()
    ranked = is_live & has_vector
    examples = rng.choice(ids[ranked & (ids >= FIRST_ROWS)], 20).tolist()
    asks = [Ask(like=row, matches=ranked) for row in examples]
    assert ExactSearch(values).mean_recall(service, table, asks) >= 0.95
