#!/usr/bin/env python3
"""Writes docs/reference from the help and the OpenAPI description of a lakepin binary."""

import argparse
import json
import re
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Row = tuple[str, ...]

# Their own help describes them. The sandbox is for tests and benchmarks.
UNLISTED_COMMANDS = {"help", "sandbox"}
UNLISTED_ITEMS = {"-h, --help", "<TABLE>"}
# The page describes these, and then every other type, in the order in which they are first named.
FIRST_TYPES = ["SearchRequest", "AnswerBody"]

# A table names the rows that an earlier one has, instead of repeating them, if there are this many.
MANY_ROWS = 5

NOTE = "`scripts/write_reference.py` generates this page"
COMMANDS_HEAD = f"""# Commands and flags

{NOTE} from `lakepin --help`.
Flags for connections and servers also have a [variable](../cli.md#settings).
The flags of `lakepin` itself may stand before or after any command."""
HTTP_HEAD = f"""# Routes and fields

{NOTE} from `/openapi.json`.
[Queries](../queries.md) and [HTTP](../http.md) explain how to use them.
Fields in bold are always present."""


def table(header: Row, rows: Iterable[Row]) -> str:
    def line(row: Row) -> str:
        return "| " + " | ".join(" ".join(cell.split()).replace("|", "\\|") for cell in row) + " |"

    return "\n".join([line(header), "|" + "---|" * len(header), *map(line, rows)])


class Tables:
    """The tables of one page, each of which belongs to a command or a type."""

    def __init__(self, header: Row) -> None:
        self.header = header
        self.earlier: dict[str, list[Row]] = {}

    def blocks(self, owner: str, rows: list[Row]) -> Iterator[str]:
        for other, its_rows in self.earlier.items():
            shared = [row for row in rows if row in its_rows]
            if len(shared) >= MANY_ROWS:
                yield f"These are as in `{other}`: {', '.join(row[0] for row in shared)}."
                rows = [row for row in rows if row not in shared]
        self.earlier[owner] = rows
        if rows:
            yield table(self.header, rows)


def help_items(section: str) -> list[Row]:
    """The commands, arguments or flags under one heading of clap's help, each with its meaning."""
    items: list[Row] = []
    for item in re.split(r"\n(?= {2}\S| {6}-)", section)[1:]:
        name, *lines = re.split(r"\s{2,}", item.strip())
        meaning = re.sub(r"\[env: \w+\]", "", " ".join(lines))
        if name not in UNLISTED_ITEMS:
            items.append((name, meaning))
    return items


def command_blocks(binary: Path, words: list[str], tables: Tables) -> Iterator[str]:
    """A command and those below it."""
    command = " ".join(["lakepin", *words])
    text = subprocess.check_output(
        ["lakepin", *words, "--help"], executable=binary, env={}, encoding="utf-8"
    )
    about, rest = text.split("Usage: ", 1)
    usage, *parts = re.split(r"^(\w[\w ]*):$", rest, flags=re.MULTILINE)
    sections = dict(zip(parts[::2], map(help_items, parts[1::2]), strict=True))
    yield from (f"## {command}", about.strip(), f"`{' '.join(usage.split())}`")

    below = [name for name, _ in sections.pop("Commands", []) if name not in UNLISTED_COMMANDS]
    if words:
        del sections["Shared options"]
    rows: list[Row] = [(f"`{name}`", meaning) for it in sections.values() for name, meaning in it]
    yield from tables.blocks(command, rows)
    for name in below:
        yield from command_blocks(binary, [*words, name], tables)


def openapi(binary: Path) -> Json:
    """Asks a node, which it starts on an empty catalog."""
    flags = ["--catalog=sqlite:///empty.db", "--listen=127.0.0.1:0", "--cache-disk=0", "--log=off"]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "empty.db").touch()
        with subprocess.Popen(
            [binary, "serve", "--threads=1", *flags],
            cwd=folder,
            env={"AWS_EC2_METADATA_DISABLED": "true", "TMPDIR": folder},
            stdout=subprocess.PIPE,
            text=True,
        ) as node:
            try:
                assert node.stdout
                connection = HTTPConnection(node.stdout.readline().split("http://")[1].strip())
                connection.request("GET", "/openapi.json", headers={"Connection": "close"})
                api: Json = json.load(connection.getresponse())
                return api
            finally:
                node.terminate()


def has_fields(schema: Json) -> bool:
    return any("properties" in form for form in [schema, *schema.get("oneOf", [])])


def inlined(value: Any, schemas: Json) -> Any:
    """`value` with the definitions of the types that have no fields in place of their names."""
    if isinstance(value, list):
        return [inlined(item, schemas) for item in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value and not has_fields(named := schemas[value["$ref"].rpartition("/")[2]]):
        return inlined(named, schemas) | {"description": value.get("description", "")}
    return {key: inlined(item, schemas) for key, item in value.items()}


def type_name(schema: Json) -> str:
    if "enum" in schema:
        return ", ".join(f'`"{value}"`' for value in schema["enum"])
    if schema.get("format") == "binary":
        return "Arrow"
    if "$ref" in schema:
        name = schema["$ref"].rpartition("/")[2]
        return f"[{name}](#{name.lower()})"
    if "oneOf" in schema:
        return " or ".join(filter(None, map(type_name, schema["oneOf"])))
    if schema.get("items"):
        return f"{type_name(schema['items'])} array"
    if isinstance(values := schema.get("additionalProperties"), dict) and values:
        return f"{type_name(values)} by name"
    kinds = schema.get("type", "any")
    return " or ".join(it for it in ([kinds] if isinstance(kinds, str) else kinds) if it != "null")


def fields(schema: Json) -> Iterator[Row]:
    for name, field in schema.get("properties", {}).items():
        # An optional field of a named type has its description beside the reference.
        described = [it for it in [field, *field.get("oneOf", [])] if "description" in it]
        shown = f"**`{name}`**" if name in schema.get("required", []) else f"`{name}`"
        yield shown, type_name(field), described[0]["description"] if described else ""


def alternative(form: Json) -> Row:
    named = [f"`{name}`: {type_name(it)}" for name, it in form.get("properties", {}).items()]
    return "{" + ", ".join(named) + "}" if named else type_name(form), form.get("description", "")


def route(method: str, path: str, call: Json) -> Row:
    def bodies(message: Json) -> list[str]:
        return [type_name(body["schema"]) for body in message.get("content", {}).values()]

    named = [
        f"{it['in']} `{it['name']}`" for it in call.get("parameters", []) if it["in"] != "path"
    ]
    takes = ", ".join(bodies(call.get("requestBody", {})) + named)
    gives = " or ".join(bodies(call["responses"]["200"]))
    return f"`{method.upper()} {path}`", call["summary"], takes, gives


def http_blocks(api: Json) -> Iterator[str]:
    api = inlined(api, api["components"]["schemas"])
    schemas = {name: it for name, it in api["components"]["schemas"].items() if has_fields(it)}
    paths, tables = api["paths"].items(), Tables(("Field", "Type", "Meaning"))
    routes = [route(method, path, call) for path, calls in paths for method, call in calls.items()]
    listing = table(("Route", "Does", "Takes", "Gives"), routes)
    yield listing

    def linked(text: str) -> list[str]:
        return re.findall(r"\[(\w+)\]\(#", text)

    pending = [*FIRST_TYPES, *linked(listing), *schemas]
    while pending:
        name = pending.pop(0)
        if schema := schemas.pop(name, None):
            blocks = [f"## {name}", schema.get("description", "")]
            blocks += tables.blocks(name, list(fields(schema)))
            if "oneOf" in schema:
                blocks.append(table(("One of", "Meaning"), map(alternative, schema["oneOf"])))
            yield from filter(None, blocks)
            pending[:0] = linked("".join(blocks))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--out", type=Path, default=Path(__file__).parents[1] / "docs/reference")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    pages = {
        "cli.md": [COMMANDS_HEAD, *command_blocks(binary, [], Tables(("Argument", "Meaning")))],
        "http.md": [HTTP_HEAD, *http_blocks(openapi(binary))],
    }
    for name, blocks in pages.items():
        (arguments.out / name).write_text("\n\n".join(blocks) + "\n", encoding="utf-8")


if __name__ == "__main__":
    main()
