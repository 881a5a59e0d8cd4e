#!/usr/bin/env python3
"""Fails if the top-level modules of a crate import each other in a circle.

Tests do not count. A name that a crate's root exports counts as one of the module that defines it.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# The modules whose own modules must be layered too.
LAYERED = [
    "query/src/coordinator/mod.rs",
    "query/src/mount/mod.rs",
    "segment/src/filter/mod.rs",
    "segment/src/filter/sql/mod.rs",
]

COMMENT_OR_TEXT = re.compile(
    r"""//[^\n]*|r(\#+)".*?"\1|\br"[^"]*"|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
TOKEN = re.compile(r"#\[cfg\(test\)\]|\w+|::|[{},;*]")
EXPORT = re.compile(r"\buse (?:(?:self|crate) :: )?(\w+) ([^;]*)")

Imports = dict[str, set[str]]


def tokens_of(file: Path) -> list[str]:
    """The words and the punctuation of a file, without the items that only tests compile."""
    tokens = iter(TOKEN.findall(COMMENT_OR_TEXT.sub("", file.read_text())))
    kept = []
    for token in tokens:
        if token != "#[cfg(test)]":
            kept.append(token)
            continue
        depth = 0
        for skipped in tokens:
            depth += (skipped == "{") - (skipped == "}")
            if depth <= 0 and skipped in ("}", ";"):
                break
    return kept


def first_names(tokens: list[str], start: int) -> Iterator[str]:
    """The first name of the path at `start`, or of each path in the braces there."""
    depth = 0
    for at in range(start, len(tokens)):
        if at == start or (depth == 1 and tokens[at - 1] in ("{", ",")):
            yield tokens[at]
        depth += (tokens[at] == "{") - (tokens[at] == "}")
        if depth == 0:
            return


def children(folder: Path, tokens: list[str]) -> Iterator[tuple[str, Path]]:
    """The name and the file of each module that `tokens` declare."""
    for word, name, end in zip(tokens, tokens[1:], tokens[2:], strict=False):
        if (word, end) == ("mod", ";"):
            files = [folder / f"{name}.rs", folder / name / "mod.rs"]
            yield from ((name, file) for file in files if file.exists())


def names_from_root(file: Path, folder: Path, depth: int, path: list[str]) -> Iterator[str]:
    """The names that a module and those within it take from the root, which has this `path`."""
    tokens = tokens_of(file)
    for prefix in (path, ["super", "::"] * depth):
        for at in range(len(tokens)):
            if tokens[at : at + len(prefix)] == prefix:
                yield from first_names(tokens, at + len(prefix))
    for name, child in children(folder, tokens):
        yield from names_from_root(child, folder / name, depth + 1, path)


def imports_of(root: Path) -> Imports:
    """For each top-level module of the crate with this `root` file, the others that it uses."""
    tokens = tokens_of(root)
    modules = dict(children(root.parent, tokens))
    homes: dict[str, str] = {}
    for module, names in EXPORT.findall(" ".join(tokens)):
        homes |= {name: module for name in re.findall(r"\w+", names) if module in modules}
    homes |= {module: module for module in modules}
    folders = root.parent.as_posix().rpartition("/src")[2].split("/")[1:]
    path = [token for name in ["crate", *folders] for token in (name, "::")]
    names = {name: names_from_root(it, root.parent / name, 1, path) for name, it in modules.items()}
    return {module: {homes[it] for it in used if it in homes} for module, used in names.items()}


def circles_in(imports: Imports) -> set[frozenset[str]]:
    """Each largest set of several modules that all reach each other."""
    reach = {module: set(used) for module, used in imports.items()}
    for between in reach:
        for reached in reach.values():
            if between in reached:
                reached |= reach[between]
    groups = {frozenset(it for it in reach[module] if module in reach[it]) for module in reach}
    return {group for group in groups if len(group) > 1}


def main(crates: Path) -> int:
    status = 0
    roots = [*crates.glob("*/src/lib.rs"), *crates.glob("*/src/main.rs")]
    for root in sorted(roots + [file for name in LAYERED for file in crates.glob(name)]):
        crate, imports = root.relative_to(crates).parts[0], imports_of(root)
        for circle in circles_in(imports):
            status = 1
            print(f"these modules of the crate {crate} import each other in a circle:")
            for module in sorted(circle):
                print(f"  {module} uses {', '.join(sorted(imports[module] & circle - {module}))}")
    return status


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
