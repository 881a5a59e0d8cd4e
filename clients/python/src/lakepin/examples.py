"""Examples and queries from the forms in which people hold them."""

import os
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, Protocol, TypeAlias, cast

import pyarrow as pa

from .csv_rows import Cell, rows_of
from .errors import BadRequest
from .export import FilePath
from .query import Array, Query, plain

# In CSV, lakepin writes an apostrophe before text that starts with one of these.
FORMULA_STARTS = tuple("=+-@\t\r")
PANDAS_NULLS = ("nan", "NaT", "<NA>")
_WANTED = (
    "a batch takes dictionaries such as {'like': 'frame_id = 7'}, a vector a row, or a table of "
    "keys that names its columns"
)


class Frame(Protocol):
    """A table of PyArrow, pandas, Polars or the like."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Queries: TypeAlias = Iterable[Query] | Iterable[Sequence[float] | Array] | Array | Frame | FilePath


def example(row: Mapping[str, Any]) -> str:
    """The filter that picks a row, for `like` and `unlike`.

    A hit is picked by its `_file` and `_position`, which needs no key, and holds until that file is
    rewritten. Any other row is picked by all the values that it has. As in pandas, NaN and NaT
    stand for null, unless they are scalars of Arrow.
    """
    keys = _keys_among(list(row.keys()))
    return " AND ".join(_equality(column, row[column]) for column in keys)


def _keys_among(columns: list[str]) -> list[str]:
    """A hit's address follows the table's columns, and has more underscores than any namesake."""
    for pair in reversed(list(pairwise(columns))):
        if [name.lstrip("_") for name in pair if name.startswith("_")] == ["file", "position"]:
            return list(pair)
    return columns


def _check_unique(columns: list[str], where: object) -> None:
    for key in _keys_among(columns):
        if columns.count(key) > 1:
            raise BadRequest(f"{where} names `{key}` twice")


def queries_in(source: Queries) -> list[Query]:
    """A query for each vector of a matrix, or for each row of a table of keys."""
    found: Any = _read(Path(source)) if isinstance(source, str | os.PathLike) else source
    if hasattr(found, "__arrow_c_stream__") and not _is_column(found):
        keys = _keys_of(found)
        rows = zip(*keys.columns, strict=True)
        return [{"like": example(dict(zip(keys.column_names, it, strict=True)))} for it in rows]
    if getattr(found, "ndim", 1) not in (1, 2):
        raise BadRequest(f"a batch needs a vector a row, not the shape {tuple(found.shape)}")
    if isinstance(found, Mapping) or not isinstance(found, Iterable):
        raise BadRequest(f"{_WANTED}, not a {type(found).__name__}")
    return [_query_of(item) for item in found]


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
        _check_unique(names, "the table of examples")
        places = [names.index(key) for key in _keys_among(names)]
        return (
            frame.select(places)
            if is_arrow
            else pa.table(frame.iloc[:, places].reset_index(drop=True))
        )
    except (pa.ArrowException, ValueError) as cause:
        raise BadRequest(f"the table of examples should hold only keys: {cause}") from cause


def _query_of(item: Any) -> Query:
    if isinstance(item, Mapping):
        return cast(Query, item)
    vector = item.as_py() if isinstance(item, pa.Scalar) else item
    if (
        isinstance(vector, str | bytes)
        or not isinstance(vector, Iterable)
        or getattr(vector, "ndim", 1) == 0
    ):
        raise BadRequest(f"{_WANTED}, and one of them is {item!r:.100}")
    return cast(Query, {"vector": vector})


def _read(path: Path) -> Any:
    if path.suffix.lower() == ".npy":
        import numpy

        return numpy.load(path)
    if path.suffix.lower() not in (".csv", ".tsv"):
        raise BadRequest(f"{path} is neither a .npy nor a .csv file")
    return _read_csv(path)


def _read_csv(path: Path) -> list[Query]:
    """Cells stay text, which takes the type of the column that it is compared with."""
    rows = rows_of(path)
    header, *body = rows or [[]]
    columns = [cell.name for cell in header]
    if any(name.lstrip("-").isdigit() for name in columns):
        raise BadRequest(f"the first row of {path} must name its columns")
    for row in body:
        if any(cell.text.strip() for cell in row[len(header) :]):
            texts = [cell.text for cell in row]
            raise BadRequest(f"a row of {path} has more cells than the first: {texts}")
    names = [name for name in columns if name]
    _check_unique(names, f"the first row of {path}")
    keys = {key: columns.index(key) for key in _keys_among(names)}
    body = [row + [Cell("", is_quoted=False)] * len(header) for row in body]
    tests = ([_cell_equality(key, row[at]) for key, at in keys.items()] for row in body)
    return [{"like": " AND ".join(row)} for row in tests]


def _cell_equality(column: str, cell: Cell) -> str:
    """If a cell stands for two values and both rows exist, the example is refused."""
    text = cell.text
    if text.startswith("'") and text[1:].startswith(FORMULA_STARTS):
        # The apostrophe may also be the key's own.
        return f"({_equality(column, text[1:])} OR {_equality(column, text)})"
    if cell.is_quoted and not text:
        # This is also how pandas and others write a null.
        return f"({_equality(column, '')} OR {_equality(column, None)})"
    return _equality(column, text or None)


def _equality(column: str, value: Any) -> str:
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
