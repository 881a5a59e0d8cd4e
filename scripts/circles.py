#!/usr/bin/env python3
"""Fails if the modules of a crate, or those within any folder of it, import each other in a circle.

Tests do not count. A name that a parent exports counts as one of the module that defines it.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# Each line has a folder and the modules of one circle in it that has yet to be broken.
TOLERATED = Path(__file__).with_name("circles.txt")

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


def imports_of(root: Path, folder: Path) -> Imports:
    """For each module that the file `root` declares in `folder`, the others that it uses."""
    tokens = tokens_of(root)
    modules = dict(children(folder, tokens))
    homes: dict[str, str] = {}
    for module, names in EXPORT.findall(" ".join(tokens)):
        homes |= {name: module for name in re.findall(r"\w+", names) if module in modules}
    homes |= {module: module for module in modules}
    folders = folder.as_posix().rpartition("/src")[2].split("/")[1:]
    path = [token for name in ["crate", *folders] for token in (name, "::")]
    names = {name: names_from_root(it, folder / name, 1, path) for name, it in modules.items()}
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


def folders_of(root: Path, folder: Path) -> Iterator[tuple[Path, Imports]]:
    """The folder of the module `root` and all those within it, each with its imports."""
    yield folder, imports_of(root, folder)
    for name, child in children(folder, tokens_of(root)):
        yield from folders_of(child, folder / name)


def main(crates: Path) -> int:
    status = 0
    tolerated = [line.split() for line in TOLERATED.read_text().splitlines()]
    for root in sorted([*crates.glob("*/src/lib.rs"), *crates.glob("*/src/main.rs")]):
        for folder, imports in folders_of(root, root.parent):
            place = folder.relative_to(crates).as_posix()
            for circle in circles_in(imports):
                if any(it == place and circle <= set(modules) for it, *modules in tolerated):
                    continue
                status = 1
                print(f"these modules in {place} import each other in a circle:")
                for module in sorted(circle):
                    others = sorted(imports[module] & circle - {module})
                    print(f"  {module} uses {', '.join(others)}")
    return status


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
