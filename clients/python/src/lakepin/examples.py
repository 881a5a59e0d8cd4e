"""A batch's queries, from the forms in which people hold them."""

import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias, cast

import pyarrow as pa

from .csv_rows import Cell, rows_of
from .errors import BadRequest
from .export import FilePath
from .keys import Frame, check_unique, equality, examples_in, is_frame, keys_among
from .query import Array, Query

# In CSV, lakepin writes an apostrophe before text that starts with one of these.
FORMULA_STARTS = tuple("=+-@\t\r")
_WANTED = (
    "a batch takes dictionaries such as {'like': 'frame_id = 7'}, a vector a row, or a table of "
    "keys that names its columns"
)


Queries: TypeAlias = Iterable[Query] | Iterable[Sequence[float] | Array] | Array | Frame | FilePath


def queries_in(source: Queries) -> list[Query]:
    """A query for each vector of a matrix, or for each row of a table of keys."""
    found: Any = _read(Path(source)) if isinstance(source, str | os.PathLike) else source
    if is_frame(found):
        return [{"like": example} for example in examples_in(found)]
    if getattr(found, "ndim", 1) not in (1, 2):
        raise BadRequest(f"a batch needs a vector a row, not the shape {tuple(found.shape)}")
    if isinstance(found, Mapping) or not isinstance(found, Iterable):
        raise BadRequest(f"{_WANTED}, not a {type(found).__name__}")
    return [_query_of(item) for item in found]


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
    check_unique(names, f"the first row of {path}")
    keys = {key: columns.index(key) for key in keys_among(names)}
    body = [row + [Cell("", is_quoted=False)] * len(header) for row in body]
    tests = ([_cell_equality(key, row[at]) for key, at in keys.items()] for row in body)
    return [{"like": " AND ".join(row)} for row in tests]


def _cell_equality(column: str, cell: Cell) -> str:
    """If a cell stands for two values and both rows exist, the example is refused."""
    text = cell.text
    if text.startswith("'") and text[1:].startswith(FORMULA_STARTS):
        # The apostrophe may also be the key's own.
        return f"({equality(column, text[1:])} OR {equality(column, text)})"
    if cell.is_quoted and not text:
        # This is also how pandas and others write a null.
        return f"({equality(column, '')} OR {equality(column, None)})"
    return equality(column, text or None)
