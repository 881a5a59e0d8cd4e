"""The filters that pick single rows, by their keys or their addresses."""

from collections.abc import Mapping
from itertools import pairwise
from typing import Any, Protocol

import pyarrow as pa

from .errors import BadRequest

PANDAS_NULLS = ("nan", "NaT", "<NA>")


class Frame(Protocol):
    """A table of PyArrow, pandas, Polars or the like."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


def example(row: Mapping[str, Any]) -> str:
    """The filter that picks a row, for `like` and `unlike`.

    A hit is picked by its `_file` and `_position`, which needs no key, and holds until that file is
    rewritten. Any other row is picked by all the values that it has. As in pandas, NaN and NaT
    stand for null, unless they are scalars of Arrow.
    """
    keys = keys_among(list(row.keys()))
    return " AND ".join(equality(column, row[column]) for column in keys)


def is_frame(found: Any) -> bool:
    return hasattr(found, "__arrow_c_stream__") and not _is_column(found)


def examples_in(frame: Frame) -> list[str]:
    """The filter for each row of a table of keys or of hits."""
    keys = _keys_of(frame)
    rows = zip(*keys.columns, strict=True)
    return [example(dict(zip(keys.column_names, row, strict=True))) for row in rows]


def keys_among(columns: list[str]) -> list[str]:
    """A hit's address follows the table's columns, and has more underscores than any namesake."""
    for pair in reversed(list(pairwise(columns))):
        if [name.lstrip("_") for name in pair if name.startswith("_")] == ["file", "position"]:
            return list(pair)
    return columns


def check_unique(columns: list[str], where: object) -> None:
    for key in keys_among(columns):
        if columns.count(key) > 1:
            raise BadRequest(f"{where} names `{key}` twice")


def _is_column(found: Any) -> bool:
    if isinstance(found, pa.ChunkedArray):
        return not pa.types.is_struct(found.type)
    return len(getattr(found, "shape", ())) == 1


def _keys_of(frame: Any) -> pa.Table:
    """Arrow may have no type for the other columns of a data frame."""
    try:
        if not hasattr(frame, "reset_index"):
            frame = pa.table(frame)
        is_arrow = isinstance(frame, pa.Table)
        names = frame.column_names if is_arrow else [str(name) for name in frame.columns]
        check_unique(names, "the table of examples")
        places = [names.index(key) for key in keys_among(names)]
        return (
            frame.select(places)
            if is_arrow
            else pa.table(frame.iloc[:, places].reset_index(drop=True))
        )
    except (pa.ArrowException, ValueError) as cause:
        raise BadRequest(f"the table of examples should hold only keys: {cause}") from cause


def equality(column: str, value: Any) -> str:
    name = ".".join('"' + part.replace('"', '""') + '"' for part in column.split("."))
    if (value := _unwrapped(value)) is None:
        return f"{name} IS NULL"
    if isinstance(value, bytes):
        return f"{name} = x'{value.hex()}'"
    return f"{name} = '" + str(value).replace("'", "''") + "'"


def _unwrapped(value: Any) -> Any:
    """A scalar of Arrow or NumPy as Python's own, or as text if that would lose nanoseconds."""
    if not isinstance(value, str | pa.Scalar) and str(value) in PANDAS_NULLS:
        return None
    if isinstance(value, pa.TimestampScalar | pa.Time64Scalar):
        # Arrow writes an offset without its seconds.
        if getattr(value.type, "tz", None):
            value = value.cast(pa.timestamp(value.type.unit, "UTC"))
        return value.cast(pa.string()).as_py()
    if getattr(getattr(value, "dtype", None), "kind", None) == "M":
        return str(value)
    return plain(value) if hasattr(value, "tolist") or hasattr(value, "as_py") else value


def plain(value: Any) -> Any:
    """Arrays and their scalars, as Python's own types."""
    for method in ("tolist", "to_pylist", "to_list", "as_py"):
        if hasattr(value, method):
            return getattr(value, method)()
    raise TypeError(f"cannot send a {type(value).__name__}")
