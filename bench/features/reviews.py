"""A second table, which PyIceberg writes: long Zipf texts, and rows in no order at all."""

import json
import random
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from common.deployment import VECTOR, Json
from features.frames import Frames

APPEND_ROWS = 500_000
VOCABULARY, PRODUCTS, TOPICS = 200_000, 200_000, 2_000
MEAN_WORDS = 40


def review_id(number: int) -> str:
    return f"{number * 0x9E3779B97F4A7C15 % 2**64:016x}"


def zipf(rng: np.random.Generator, values: int, count: int) -> Any:
    return ((values + 1) ** rng.random(count)).astype("i4") - 1


def lists(lengths: Any, values: pa.Array) -> pa.Array:
    return pa.ListArray.from_arrays(np.append(0, lengths.cumsum()).astype("i4"), values)


def reviews(numbers: range, dimensions: int, seed: int) -> pa.Table:
    rng, count = np.random.default_rng([seed, numbers.start]), len(numbers)
    words = pa.array([f"w{rank}" for rank in range(VOCABULARY)])
    topics = np.random.default_rng(seed).standard_normal((TOPICS, dimensions), "f4")
    products = zipf(rng, PRODUCTS, count)
    vectors = topics[products % TOPICS] + 0.6 * rng.standard_normal((count, dimensions), "f4")
    lengths = np.ceil(rng.gamma(2, MEAN_WORDS / 2, count)).astype("i4")
    body = lists(lengths, words.take(zipf(rng, VOCABULARY, lengths.sum())))
    columns = {
        "review_id": [review_id(number) for number in numbers],
        "product_id": products,
        "stars": rng.integers(1, 6, count, np.int32),
        "country": words.take(zipf(rng, 40, count)),
        "price": rng.random(count).round(4) * 100,
        "posted_at": pa.array(rng.integers(15 * 10**14, 18 * 10**14, count), pa.timestamp("us")),
        "body": pc.binary_join(body, " "),
        VECTOR: lists(np.full(count, dimensions), pa.array(vectors.ravel())),
    }
    return pa.table(columns)


class Reviews(Frames):
    name, text = "shop.reviews", "body"
    filters = ["review_id", "product_id", "stars", "country", "price", "posted_at"]
    key, label, group, time = "review_id", "stars", "product_id", "posted_at"
    facets, wide_column = ["stars", "country"], VECTOR
    name_column, number = "review_id", "product_id"
    rare, usual = "country = 'w30'", "country = 'w1'"
    scattered, has_episodes = rare, False
    verdict, failure, measurement = "country", "country = 'w0'", "price"
    common_words = [f"w{rank}" for rank in range(20)]
    phrases = [f"w{first} w{second}" for first in range(4) for second in range(4)]

    def key_of(self, number: int) -> int | str:
        return review_id(number)

    def share_of_rows(self, rng: random.Random, share: float) -> str:
        least = rng.uniform(0, 1 - share)
        return f"price BETWEEN {100 * least} AND {100 * (least + share)}"

    def write(self, **shape: Any) -> None:
        rows, dimensions, catalog = shape["rows"], shape["dimensions"], self.catalog()
        catalog.create_namespace("shop")
        for first in range(0, rows, APPEND_ROWS):
            part = reviews(range(rows)[first : first + APPEND_ROWS], dimensions, shape["seed"])
            table = catalog.create_table_if_not_exists(self.name, part.schema)
            table.append(part)
        stored = table.inspect.files()["readable_metrics"].to_pylist()
        stored_bytes = sum(table.inspect.files()["file_size_in_bytes"].to_pylist())
        columns = {
            name: {"raw_bytes": part[name].nbytes * rows // len(part)}
            | {"parquet_bytes": sum(file[name]["column_size"] for file in stored)}
            for name in [self.text, *self.filters]
        }
        others = sum(column["parquet_bytes"] for column in columns.values())
        columns[VECTOR] = {
            "raw_bytes": 4 * dimensions * rows,
            "parquet_bytes": stored_bytes - others,
        }
        description = {"rows": rows, "dimensions": dimensions, "columns": columns}
        table.transaction().set_properties(description=json.dumps(description)).commit_transaction()

    def describe(self) -> Json:
        return dict(json.loads(self.catalog().load_table(self.name).properties["description"]))

    def delete_a_third(self) -> int:
        """PyIceberg rewrites every file without the rows."""
        table = self.catalog().load_table(self.name)
        table.delete("review_id < '5555'")
        return int(table.metadata.current_snapshot_id or 0)
