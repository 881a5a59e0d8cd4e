"""The groups of an answer, as a table."""

import base64
import json
from collections.abc import Callable
from typing import Any

import pyarrow as pa

from .errors import Error
from .query import Query
from .result import Result


def as_rows(answer: Result, query: Query) -> Result:
    """The parts of the key come first. A name that is taken gets underscores."""
    groups, by = answer.aggregates or [], query.get("group_by") or []
    keys = enumerate([by] if isinstance(by, str) else by)
    named = [(name, [group["key"][at] for group in groups]) for at, name in keys]
    aggregates = list(query.get("aggregates") or {})
    named += [(name, [group["values"][name] for group in groups]) for name in aggregates]
    metadata = answer.to_arrow().schema.metadata
    if b"aggregate_types" not in metadata:
        raise Error("the node names no types of groups: upgrade it")
    # The node lists the aggregates' types in the order of their names.
    types, parts = json.loads(metadata[b"aggregate_types"]), len(named) - len(aggregates)
    by_name = dict(zip(sorted(aggregates), types[parts:], strict=True))
    types[parts:] = [by_name[name] for name in aggregates]
    columns: dict[str, Any] = {}
    for (name, values), kind in zip(named, types, strict=True):
        while name in columns:
            name = f"_{name}"
        columns[name] = _column(values, kind)
    return Result(pa.table(columns, metadata=metadata))


def _column(values: list[Any], kind: str) -> Any:
    """JSON has text for bytes and for a double that is not finite. A sum may outgrow 64 bits."""

    def converted(convert: Callable[[Any], Any], to: pa.DataType) -> Any:
        return pa.array([None if value is None else convert(value) for value in values], to)

    if kind in ("float", "double"):
        return converted(float, pa.float64())
    if kind.startswith(("binary", "fixed")):
        return converted(base64.b64decode, pa.binary())
    if kind == "boolean":
        return converted(bool, pa.bool_())
    if kind in ("int", "long"):
        known = [value for value in values if value is not None]
        if all(-(2**63) <= value < 2**63 for value in known):
            return converted(int, pa.int64())
        if all(abs(value) < 10**38 for value in known):
            return converted(int, pa.decimal128(38, 0))
    return converted(str, pa.string())
