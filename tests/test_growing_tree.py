"""An indexer that lacks the memory to train the directory's tree grows it in parts."""

import numpy as np
import pyarrow as pa
from harness import LAKEPIN, Service, eventually, vectors
from harness.recall import Ask, ExactSearch, unit

EPISODES, FRAMES, DIMENSIONS = 1000, 128, 64


def test_a_tree_that_grew_in_parts_finds_the_nearest_rows(lake):
    rng = np.random.default_rng(1)

    def normal(*shape):
        return rng.standard_normal((*shape, DIMENSIONS), dtype=np.float32)

    episodes = normal(10, 1)[rng.integers(10, size=EPISODES)] + 0.7 * normal(EPISODES, 1)
    drift = 0.3 * normal(EPISODES, 1) * np.linspace(-1, 1, FRAMES, dtype=np.float32)[:, None]
    values = unit((episodes + drift).reshape(-1, DIMENSIONS))
    rows = pa.table({"id": np.arange(len(values)), "embedding": vectors(values)})
    table = lake.create_table("grown.frames", rows)

    service = Service(lake, nodes=1, indexers=0)
    service.start("small-indexer", [LAKEPIN, "indexer", "--memory=48KiB"])
    service.index(table, "--vector=embedding", "--filter=id", "--max-segment-rows=6400")
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)
    assert "has grown" in (service.folder / "small-indexer.log").read_text()

    answer = service.search(table, vector={"like": "id = 0"}, select=[], explain=True)
    assert answer["explain"]["entries_scanned"] > 0
    asks = [Ask(like=row) for row in rng.choice(len(values), 40).tolist()]
    assert ExactSearch(values).mean_recall(service, table, asks) >= 0.95
