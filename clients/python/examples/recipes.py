"""The recipes of docs/recipes.md. Each works on a table of frames with `frame_id` as its key."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

import lakepin

# The statements are for Spark. `duplicates` and `vectors` are views of the files written here.
# Iceberg checks a commit only against changes to what it rewrites, hence the idle UPDATE.
DROP_DUPLICATES = """
MERGE INTO robots.frames f USING (
    WITH pairs AS (
        SELECT d.frame_id, d.kept_id FROM duplicates d
        JOIN robots.frames own ON own.frame_id = d.frame_id
        LEFT SEMI JOIN robots.frames kept ON kept.frame_id = d.kept_id
        GROUP BY d.frame_id, d.kept_id HAVING count(*) = 1
    )
    SELECT frame_id, false AS stays FROM pairs UNION SELECT kept_id, true FROM pairs
) s ON f.frame_id = s.frame_id
WHEN MATCHED AND s.stays THEN UPDATE SET f.frame_id = f.frame_id
WHEN MATCHED THEN DELETE
"""
ADD_COLUMN = """
ALTER TABLE robots.frames ADD COLUMN embedding_v2 array<float>
"""
FILL_COLUMN = """
MERGE INTO robots.frames f USING vectors v ON f.frame_id = v.frame_id
WHEN MATCHED AND f.embedding_v2 IS NULL THEN UPDATE SET f.embedding_v2 = v.embedding_v2
"""


def mine_training_set(
    frames: lakepin.Table, failed: Sequence[int], fine: Sequence[int], radius: float, path: str
) -> lakepin.Export:
    """Writes every frame that looks like the `failed` ones, and unlike the `fine` ones."""
    query: dict[str, Any] = {
        "like": [f"frame_id = {frame}" for frame in failed],
        "unlike": [f"frame_id = {frame}" for frame in fine],
        "max_distance": radius,
    }
    preview = frames.search(**query, count=True, facets=["model"], distinct_by="episode_id")
    print(f"{preview.count} frames of {preview.groups} episodes: {preview.facets}")
    return frames.export(path, **query, snapshot=preview.snapshot, reading=preview.reading)


def near_duplicates(frames: lakepin.Table, where: str, radius: float) -> pa.Table:
    """Frames to drop so that no two others lie within `radius`, each with the one that stays."""
    # A search waits until the node has a version, which a status does not.
    frames.search(filter=where, select=["frame_id"], limit=1)
    if not (columns := frames.status()["index"]["vector"]):
        raise ValueError("the node serves no index of a vector column for this table")
    index = columns[0]
    if index["metric"] not in ("cosine", "l2"):
        raise ValueError(f"the scores of `{index['metric']}` are no distances: use cosine or l2")
    seen, vectors = set[int](), dict[int, Any]()
    for page in frames.pages(filter=where, select=["frame_id", index["column"]], limit=10_000):
        for hit, vector in zip(page.to_list(), page.to_arrow()[1], strict=True):
            if (frame := hit["frame_id"]) is None or frame in seen:
                raise ValueError(f"`frame_id` is no key: it is null, or repeats {frame}")
            seen.add(frame)
            if is_searchable(hit[index["column"]], index):
                vectors[frame] = vector
    near: dict[str, Any] = {"max_distance": radius, "filter": where, "select": ["frame_id"]}
    near |= {"vector_column": index["column"], "exact": True, "now": page.now}
    near |= {"snapshot": page.snapshot, "reading": page.reading}
    near |= {"side_snapshots": page.side_snapshots}
    order, kept_for = sorted(vectors), dict[int, int]()
    for start in range(0, len(order), 1000):
        asked = [frame for frame in order[start : start + 1000] if frame not in kept_for]
        queries: list[lakepin.Query] = [{"vector": vectors[frame]} for frame in asked]
        batch = frames.batch(queries, **near, limit=50, progress=False)
        for frame, first in zip(asked, batch.results.values(), strict=True):
            if frame not in kept_for:
                rest: dict[str, Any] = near | {"cursor": first.next_cursor, "snapshot": None}
                later = frames.pages(vector=vectors[frame], limit=10_000, **rest)
                for found in [first, *later] if first.next_cursor else [first]:
                    for hit in found.to_list():
                        if hit["frame_id"] > frame:
                            kept_for.setdefault(hit["frame_id"], frame)
    schema = pa.schema({"frame_id": pa.int64(), "kept_id": pa.int64()})
    return pa.table([list(kept_for), list(kept_for.values())], schema=schema)


def write_new_vectors(
    frames: lakepin.Table, inputs: Sequence[str], embed: Callable[[pa.Table], pa.Array], path: str
) -> None:
    """Writes each frame's key, with the vector that `embed` makes of its columns `inputs`."""
    schema = pa.schema({"frame_id": pa.int64(), "embedding_v2": pa.list_(pa.float32())})
    with pq.ParquetWriter(path, schema) as file:
        for page in frames.pages(select=["frame_id", *inputs], limit=10_000, priority="bulk"):
            rows = page.to_arrow()
            file.write(pa.table([rows["frame_id"], embed(rows)], schema.names).cast(schema))


def is_searchable(vector: list[float | None] | None, index: dict[str, Any]) -> bool:
    """Whether the vector has a distance to others, in the `index` of its column."""
    if not vector or len(vector) != index["dimensions"]:
        return False
    is_finite = all(value is not None and math.isfinite(value) for value in vector)
    return is_finite and (index["metric"] != "cosine" or any(vector))
