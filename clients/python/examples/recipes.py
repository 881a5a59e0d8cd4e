"""The recipes of docs/recipes.md. Each works on a table of frames with `frame_id` as its key."""

import subprocess
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa
from pyiceberg.table import Table as IcebergTable
from pyiceberg.types import FloatType, ListType

import lakepin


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
    return frames.export(path, **query, snapshot=preview.snapshot)


def near_duplicates(frames: lakepin.Table, where: str, radius: float) -> set[int]:
    """The frames to drop, so that no two of those that remain lie within `radius`."""
    pages = list(frames.pages(filter=where, select=["frame_id"], limit=10_000))
    ids = sorted(hit["frame_id"] for page in pages for hit in page.to_list())
    queries: list[lakepin.Query] = [{"like": f"frame_id = {frame}"} for frame in ids]
    near: dict[str, Any] = {"max_distance": radius, "filter": where, "select": ["frame_id"]}
    # A frame without a vector cannot be an example, and is no duplicate either.
    batch = frames.batch(queries, **near, limit=500, snapshot=pages[0].snapshot, skip_errors=True)
    dropped: set[int] = set()
    for index, neighbours in batch.results.items():
        if ids[index] not in dropped:
            dropped.update(neighbours.to_arrow()["frame_id"].to_pylist())
    return dropped


def try_new_model(table: IcebergTable, embed: Callable[[pa.Table], pa.Array]) -> None:
    """Writes a new model's vectors to the branch `new-model`, and indexes them beside the old."""
    vectors = ListType(element_id=0, element_type=FloatType(), element_required=False)
    table.update_schema().add_column("embedding_v2", vectors).commit()
    head = table.metadata.current_snapshot_id
    assert head is not None
    table.manage_snapshots().create_branch(head, "new-model").commit()
    alter(table, "--add-vector=embedding_v2")
    rows = table.scan().to_arrow().drop_columns("embedding_v2")
    table.overwrite(rows.append_column("embedding_v2", embed(rows)), branch="new-model")


def adopt_new_model(table: IcebergTable) -> None:
    """Moves `main` to the branch, and makes the new vectors the ones that queries use."""
    table.refresh().manage_snapshots().set_current_snapshot(ref_name="new-model").commit()
    alter(table, "--remove=embedding")


def alter(table: IcebergTable, flag: str) -> None:
    name = ".".join(table.name())
    subprocess.run(["lakepin", "index", "alter", name, flag, "--wait"], check=True)
