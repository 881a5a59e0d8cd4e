"""The groups of an answer, as a table."""

from typing import Any

import pyarrow as pa

from .query import Query
from .result import Result


def as_rows(answer: Result, query: Query) -> Result:
    """The parts of the key come first. A name that is taken gets underscores."""
    groups, by = answer.aggregates or [], query.get("group_by") or []
    keys = enumerate([by] if isinstance(by, str) else by)
    named = [(name, [group["key"][at] for group in groups]) for at, name in keys]
    for name in query.get("aggregates") or {}:
        values = [group["values"][name] for group in groups]
        if set(values) <= {None, "NaN", "Infinity", "-Infinity"}:
            values = [value and float(value) for value in values]
        named.append((name, values))
    columns: dict[str, Any] = {}
    for name, values in named:
        while name in columns:
            name = f"_{name}"
        columns[name] = _column(values)
    return Result(pa.table(columns, metadata=answer.to_arrow().schema.metadata))


def _column(values: list[Any]) -> Any:
    """JSON has text for a double that is not finite, and a sum may outgrow 64 bits."""
    if any(isinstance(value, float) for value in values):
        return pa.array([None if value is None else float(value) for value in values])
    if any(isinstance(value, int) and not -(2**63) <= value < 2**63 for value in values):
        return pa.array(values, pa.decimal128(38, 0))
    return pa.array(values)
