"""A search by labels in another table stays on the labels that answered it."""

import json
import shlex
import subprocess

import pyarrow as pa
from changes import writer
from playwright.sync_api import expect
from web.steps import button, copied, shown_ids, visit

CONSENTS = True
SLIPPED = "frame_id IN (SELECT frame_id FROM robots.labels)"


def test_all_that_starts_from_a_result_keeps_its_labels(page, lake, service, table):
    labels = lake.create_table("robots.labels", pa.table({"frame_id": [7]}))
    service.index(labels, "--filter=frame_id")
    first = labels.current_snapshot().snapshot_id
    visit(page, service, filter=SLIPPED, facets="")
    summary = page.locator("#summary")
    expect(summary).to_contain_text("1 matching row")
    writer.append(labels, pa.table({"frame_id": [6, 8]}))
    service.catch_up(labels)

    scope = {}
    exec(copied(page, "Copy as Python"), scope)
    assert scope["hits"]["frame_id"].to_pylist() == [7]
    answer = subprocess.run(copied(page, "Copy as curl"), shell=True, capture_output=True).stdout
    assert [hit["row"]["frame_id"] for hit in json.loads(answer)["hits"]] == [7]
    link = copied(page, "Copy link")

    page.locator("#facets .heading", has_text="model").click()
    value = page.locator("#facets .value")
    expect(value.locator("small")).to_have_text(["1"])
    value.click()
    expect(value).to_have_attribute("aria-pressed", "true")
    assert shown_ids(page) == [7]

    page.goto("about:blank")
    page.goto(link)
    expect(summary).to_contain_text(f"robots.labels at snapshot {first}")
    assert shown_ids(page) == [7]

    button(page, "Keep snapshot…").click()
    for command in page.locator("#keeping output").inner_text().split("&&"):
        lake.lakepin(*shlex.split(command)[1:])
    page.keyboard.press("Escape")
    kept = [it for name, it in labels.refresh().refs().items() if name.startswith("kept-")]
    assert [tag.snapshot_id for tag in kept] == [first]
    expect(button(page, "Keep snapshot…")).to_be_hidden()

    button(page, "Search").click()
    expect(summary).to_contain_text("3 matching rows")
