"""Writes the files that examples/row_fetch.rs measures: row_fetch_files.py DIR [EMBEDDINGS.npy]."""

import sys
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 100_000
EPISODE_ROWS = 200
# What PyIceberg passes to pyarrow by default.
PYICEBERG: dict[str, Any] = {
    "compression": "zstd",
    "data_page_size": 1 << 20,
    "dictionary_pagesize_limit": 2 << 20,
    "write_batch_size": 20_000,
    "row_group_size": 1 << 20,
}
LAYOUTS: dict[str, dict[str, Any]] = {
    "pyiceberg": PYICEBERG,
    "level3": PYICEBERG
    | {"compression_level": 3, "use_dictionary": False, "data_page_version": "1.0"},
    "snappy": PYICEBERG | {"compression": "snappy"},
    "small-pages": PYICEBERG
    | {"data_page_size": 16384, "write_batch_size": 1024, "dictionary_pagesize_limit": 4096},
}


def episodes(dimensions: int) -> np.ndarray:
    """Unit vectors that drift slowly within each episode."""
    rng = np.random.default_rng(dimensions)
    steps = rng.normal(0, 0.05, (ROWS // EPISODE_ROWS, EPISODE_ROWS, dimensions))
    steps[:, 0] *= 20
    vectors = steps.cumsum(axis=1).reshape(ROWS, dimensions)
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def field(field_id: int, name: str, data_type: pa.DataType) -> pa.Field:
    return pa.field(name, data_type, metadata={"PARQUET:field_id": str(field_id)})


def table(vectors: np.ndarray) -> pa.Table:
    rows, dimensions = vectors.shape
    frames = np.arange(rows)
    words = np.random.default_rng(0).zipf(1.3, (rows, 8)) % 5000
    words[:, :5] = words[frames // EPISODE_ROWS, :5]
    floats = pa.list_(field(100, "element", pa.float32()))
    columns = {
        "frame_id": pa.array(frames),
        "captured_at": pa.array(frames * 33_333 + 1_800_000_000_000_000, pa.timestamp("us")),
        "model": pa.array([f"v{frame // EPISODE_ROWS % 9}" for frame in frames]),
        "reviewed": pa.array(frames % 3 == 0),
        "notes": pa.array([" ".join(f"word{word}" for word in note) for note in words]),
        "video_uri": pa.array([f"s3://videos/{frame // EPISODE_ROWS}.mp4" for frame in frames]),
        "embedding": pa.ListArray.from_arrays(
            np.arange(rows + 1, dtype=np.int32) * dimensions, vectors.ravel(), type=floats
        ),
    }
    fields = [field(i, name, array.type) for i, (name, array) in enumerate(columns.items(), 1)]
    return pa.table(list(columns.values()), schema=pa.schema(fields))


def main() -> None:
    folder = Path(sys.argv[1])
    sets = {"256": episodes(256), "768": episodes(768)}
    sets["half"] = sets["256"].astype(np.float16).astype(np.float32)
    if len(sys.argv) > 2:
        sets["real"] = np.load(sys.argv[2])[:ROWS]
    for name, vectors in sets.items():
        rows = table(vectors)
        for layout, options in LAYOUTS.items():
            pq.write_table(rows, folder / f"{name}-{layout}.parquet", **options)
        pq.write_table(rows.slice(0, 5000), folder / f"{name}-5000-rows.parquet", **PYICEBERG)


if __name__ == "__main__":
    main()
