"""The page saves the same files as the command, for every kind of result (W607, B220)."""

import json
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from harness import eventually, vectors
from harness.typed import FLAGS, typed_rows
from playwright.sync_api import expect
from pyiceberg.types import BinaryType
from web.steps import PIXEL, button, download, shown_ids, values, visit

CONSENTS = True
ROWS = 1200
ODD = {
    "real": [1.0, -0.0, 1e21, 1e-7, float("nan"), None],
    "pose": [{"2": 1.0, "1": Decimal("-0.50"), "raw": b"\xff"}] * 5 + [None],
    "_score": ["=1", "-2", 'a "b",\nc', "", "null", None],
    "notes": ["cup", "cup bowl", "bowl", "cup cup", "", None],
}
COLUMNS = [*typed_rows(0, 0, 0).column_names, *ODD]
CLIPS = {"clips_by": "run", "clips_order": "id"}
CLIP_FLAGS = ["--clips-by=run", "--clips-order=id"]
JOINED = ["r.price", "r.blob", "r.day", "r.picture"]
# What the page is asked, and the flags that ask the command for the same.
KINDS = {
    "rows": ({}, []),
    "ordered": ({"order": "big DESC"}, ["--order-by=big DESC"]),
    "words": ({"text": "cup"}, ["--text=cup"]),
    "similar": ({"vector": "id = 3", "exact": "true"}, ["--like=id = 3", "--exact"]),
    "fused": (
        {"vector": "id = 3", "text": "cup", "order": "fusion", "exact": "true"},
        ["--like=id = 3", "--text=cup", "--rank=fusion", "--exact"],
    ),
    "one per": ({"distinct_by": "few"}, ["--distinct-by=few"]),
    "steps": (
        CLIPS | {"steps": "id % 50 = 1; id % 50 = 20", "within": "30"},
        [*CLIP_FLAGS, "--step=id % 50 = 1", "--step=id % 50 = 20", "--within=30"],
    ),
    "clips by example": (CLIPS | {"vector": "id < 4"}, [*CLIP_FLAGS, "--like=id < 4"]),
    "joined": (
        {"join": "r=saved.runs:run", "joined": ",".join(JOINED)},
        ["--join=r=saved.runs:run", f"--select={','.join(JOINED)}"],
    ),
    "new": ({"since": "early", "since_key": "id"}, ["--since=early", "--since-key=id"]),
    "tag": ({"snapshot": "early"}, ["--ref=early"]),
}


@pytest.fixture(scope="module")
def typed(lake, service):
    rows = typed_rows(0, ROWS, 40)
    for name, cycle in ODD.items():
        rows = rows.append_column(name, pa.array(cycle * (ROWS // len(cycle))))
    rows = rows.append_column("e", vectors(np.random.default_rng(0).normal(size=(ROWS, 4))))
    table = lake.create_table("saved.typed", rows[:100])
    service.index(table, *FLAGS, "--text=notes", "--vector=e")
    lake.lakepin("keep", "saved.typed", "early")
    table.refresh().append(rows[100:])
    service.catch_up(table)
    runs = typed_rows(0, ROWS, 40)[::100].append_column("picture", pa.array([PIXEL] * 12))
    service.index(lake.create_table("saved.runs", runs), "--filter=run")
    eventually(lambda: service.status(table)["tags"])


def written(lake, service, name, *flags):
    return lake.lakepin("search", name, f"--url={service.urls[0]}", *flags).stdout


@pytest.mark.parametrize("kind", KINDS)
def test_a_file_equals_the_commands(page, lake, service, typed, kind):
    query, flags = KINDS[kind]
    visit(page, service, "saved.typed", select=COLUMNS, facets="", **query)
    # The size of the first page sets how many ranks a fusion sums.
    hits = 24 if kind == "fused" else ROWS
    flags = [f"--select={','.join(COLUMNS)}", f"--limit={hits}", *flags]
    lines = written(lake, service, "saved.typed", *flags, "--format=jsonl")
    count = lines.count("\n")
    assert count > 5
    assert download(page, "CSV", count) == written(
        lake, service, "saved.typed", *flags, "--format=csv"
    )

    def spelled(text):
        return [json.loads(line, parse_float=str) for line in text.splitlines()]

    assert spelled(download(page, "JSON Lines", count)) == spelled(lines)


def test_a_joined_picture_is_shown(page, service, typed):
    visit(page, service, "saved.typed", select="id", **KINDS["joined"][0])
    expect(page.locator(".hit img")).to_have_count(24)


def test_an_older_snapshots_columns_keep_their_own_types(page, lake, service):
    table = lake.create_table("saved.retyped", pa.table({"id": [1], "note": ["a b!"]}))
    service.index(table, "--filter=id")
    first = table.current_snapshot().snapshot_id
    table.refresh().update_schema().rename_column("note", "old_note").commit()
    table.update_schema().add_column("note", BinaryType()).commit()
    table.append(pa.table({"id": [2], "old_note": ["c"], "note": [b"d"]}))
    service.catch_up(table)
    visit(page, service, "saved.retyped", snapshot=first, select=["id", "note"])
    expect(values(page, "note")).to_have_text(["a b!"])
    flags = f"--snapshot={first}", "--select=id,note", "--format=csv"
    assert download(page, "CSV") == written(lake, service, "saved.retyped", *flags)


@pytest.mark.parametrize("distance", ["", "1.5"])
def test_an_approximate_ranking_starts_as_shown_in_pages_that_fit(page, service, table, distance):
    visit(page, service, vector="frame_id = 7", max_distance=distance)
    button(page, "Next page").click()
    expect(page.locator(".hit")).to_have_count(48)

    def refuse_large_pages(call):
        if call.request.post_data_json["limit"] <= 100:
            return call.continue_()
        call.fulfill(status=413, json={"error": {"code": "too_large", "message": "too large"}})

    page.route("**/search", refuse_large_pages)
    saved = [*map(int, download(page, "only frame_id, one a line", 500).split())]
    assert saved[:48] == shown_ids(page) and len(set(saved)) == len(saved) == 500
