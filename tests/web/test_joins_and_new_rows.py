"""The page shows joined columns, and asks what is new."""

import pyarrow as pa
from changes import writer
from harness import frames
from playwright.sync_api import expect
from web.steps import button, copied, values, visit


def test_new_rows_come_with_their_episodes_columns(page, lake, service, table):
    episodes = lake.create_table("robots.episodes", pa.table({"episode_id": [100], "site": ["a"]}))
    service.index(episodes, "--filter=episode_id")
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "seen").commit()
    latest = writer.append(table, frames(5000, 3))
    service.catch_up(table)
    visit(page, service, facets="")
    expect(page.locator("#summary")).to_contain_text("5,003 matching rows")
    page.get_by_text("New rows and joins").click()
    typed = {"since": "seen", "since_key": "frame_id", "joined": "ep.site"}
    for name, text in (typed | {"join": "ep=robots.episodes:episode_id"}).items():
        page.locator(f"[name={name}]").fill(text)
    button(page, "Search").click()
    expect(page.locator("#summary")).to_contain_text("new since snapshot")
    expect(values(page, "ep.site")).to_have_text(["a"] * 3)

    table.refresh().manage_snapshots().create_branch(latest, "seen").commit()
    scope = {}
    exec(copied(page, "Copy as Python"), scope)
    assert scope["hits"]["ep.site"].to_pylist() == ["a"] * 3
    link = copied(page, "Copy link")
    page.goto("about:blank")
    page.goto(link)
    expect(values(page, "frame_id")).to_have_text(["5000", "5001", "5002"])
