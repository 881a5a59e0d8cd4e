"""The page asks for clips, and shows where each lies."""

from playwright.sync_api import expect
from web.steps import button, copied, values, visit

STEPS = ["frame_id % 50 = 3 AND model IS DISTINCT FROM 'a;b'", "frame_id % 50 = 7"]


def test_clips_show_their_bounds(page, service, table):
    clips = {"by": ["episode_id"], "order": "frame_id", "steps": STEPS, "within": 4}
    answer = service.search(table, clips=clips, count=True, limit=24)
    visit(page, service)
    expect(page.locator("#summary")).to_contain_text("5,000 matching rows")
    page.locator("#clips summary").click()
    typed = {"steps": "; ".join(STEPS), "within": "4"}
    for name, text in (typed | {"clips_by": "episode_id", "clips_order": "frame_id"}).items():
        page.locator(f"[name={name}]").fill(text)
    button(page, "Search").click()
    expect(page.locator("#summary")).to_contain_text(f"{answer['count']} clips")
    firsts = [hit["row"]["frame_id"] for hit in answer["hits"]]
    expect(values(page, "frame_id")).to_have_text([str(it) for it in firsts])
    expect(page.locator(".hit footer").first).to_contain_text("3 to 7")

    scope = {}
    exec(copied(page, "Copy as Python"), scope)
    assert scope["hits"]["frame_id"].to_pylist() == firsts


def test_an_example_finds_similar_clips(page, service, table):
    like, clips = "frame_id BETWEEN 103 AND 110", {"by": ["episode_id"], "order": "frame_id"}
    hits = service.search(table, clips=clips, vector={"like": like}, limit=24)["hits"]
    firsts = [hit["row"]["frame_id"] for hit in hits]
    visit(page, service)
    expect(page.locator("#summary")).to_contain_text("5,000 matching rows")
    page.locator("#clips summary").click()
    page.locator("[name=vector]").fill(like)
    page.locator("[name=clips_by]").fill("episode_id")
    button(page, "Search").click()
    expect(page.locator("#problem")).to_contain_text("Time of a row")
    page.locator("[name=clips_order]").fill("frame_id")
    button(page, "Search").click()
    expect(page.locator("#summary")).to_contain_text("The most similar clips")
    expect(values(page, "frame_id")).to_have_text([str(it) for it in firsts])
    expect(page.locator(".hit footer").first).to_contain_text(f"{firsts[0]} to {firsts[0] + 7}")
    expect(page.locator("#progress")).to_have_text("Showing 24 hits.")

    scope = {}
    exec(copied(page, "Copy as Python"), scope)
    assert scope["hits"]["frame_id"].to_pylist() == firsts
    page.locator("#more").click()
    expect(page.locator("#progress")).to_have_text("Showing 48 hits.")
