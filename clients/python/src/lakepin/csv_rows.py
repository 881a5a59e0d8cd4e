"""The rows of a CSV file, as people and their programs write it."""

import codecs
import csv
import io
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .errors import BadRequest

DELIMITERS = ",;\t"
# Excel's first line, such as `sep=;`.
DECLARATION = re.compile(r'"?sep=([\t -/:-@\[-`{-~])\1*"?[\r\n]*', re.IGNORECASE)


class Cell(NamedTuple):
    text: str
    """With all its white space, which may be part of a key."""
    is_quoted: bool

    @property
    def name(self) -> str:
        """The column that it names in a header."""
        return self.text if self.is_quoted else self.text.strip()

    @property
    def is_blank(self) -> bool:
        return not (self.is_quoted or self.text.strip())


def rows_of(path: Path) -> list[list[Cell]]:
    """A row of empty cells between others is a missing key, and keeps its place."""
    delimiter = "\t" if path.suffix.lower() == ".tsv" else ","
    try:
        rows = list(_rows_in(path.read_bytes(), delimiter))
    except (UnicodeDecodeError, csv.Error) as cause:
        raise BadRequest(f"{path} is not UTF-8 text whose quotes are closed: {cause}") from cause
    filled = [place for place, row in enumerate(rows) if not all(cell.is_blank for cell in row)]
    return rows[filled[0] : filled[-1] + 1] if filled else []


def _rows_in(content: bytes, delimiter: str) -> Iterator[list[Cell]]:
    """Blank lines are left out. The `delimiter` holds unless the first line shows one."""
    is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    lines = io.StringIO(
        content.decode("utf-16" if is_wide else "utf-8-sig"), newline=""
    ).readlines()
    first = next((line for line in lines if line.strip()), "")
    delimiter = next((it for it in first if it in DELIMITERS), delimiter)
    if declared := DECLARATION.fullmatch(first):
        delimiter = declared[1]
        lines.remove(first)
    # A cell spans lines. One whose quote is left open would take all further rows.
    is_strict = sum(1 for _ in csv.reader(lines, delimiter=delimiter)) < len(lines)
    reader, start = csv.reader(lines, delimiter=delimiter, strict=is_strict), 0
    for texts in reader:
        cells = list(_cells_of(texts, "".join(lines[start : reader.line_num])))
        start = reader.line_num
        if len(cells) > 1 or (cells and not cells[0].is_blank):
            yield cells


def _cells_of(texts: list[str], written: str) -> Iterator[Cell]:
    at = 0
    for text in texts:
        is_quoted = written.startswith('"', at)
        yield Cell(text, is_quoted)
        at += len(text) + (text.count('"') + 2 if is_quoted else 0) + 1
