"""An error marks the box that caused it, and only controls that can work are offered (B660)."""

import pyarrow as pa
import pytest
from harness.variants import table_of_variants
from playwright.sync_api import expect
from web.steps import button, values, visit

CLIPS = {"clips_by": "episode_id", "clips_order": "captured_at"}
STEPS = CLIPS | {"steps": "frame_id % 50 = 1; frame_id % 50 = 20", "within": "3s"}
EXAMPLE = CLIPS | {"vector": "frame_id BETWEEN 103 AND 110"}
JOIN = {"join": "ep=robots.sites:episode_id"}


@pytest.fixture(scope="module")
def sites(lake, service, table):
    sites = lake.create_table("robots.sites", pa.table({"episode_id": [0], "site": ["a"]}))
    service.index(sites, "--filter=episode_id")
    return sites


def test_each_mistake_marks_its_own_box(page, service, sites):
    since = {"since_key": "frame_id"}
    for query, box, words in [
        (STEPS | {"within": "3"}, "within", "needs a length of time"),
        (STEPS | {"within": "three"}, "within", "needs a length of time"),
        (STEPS | {"within": ""}, "within", "how long"),
        (STEPS | {"steps": "frame_id = 1, frame_id = 2"}, "steps", "semicolons"),
        (STEPS | {"distinct_by": "model"}, "distinct_by", "One clip per"),
        (STEPS | {"order": "frame_id DESC"}, "order", "an order of their own"),
        (STEPS | since | {"since": "main"}, "since", "clear it"),
        (STEPS | EXAMPLE, "vector", "not both"),
        (EXAMPLE | {"max_distance": "0.5"}, "max_distance", "clear it"),
        (EXAMPLE | {"within": "3s"}, "within", "clear it"),
        (JOIN | {"joined": "ep.sit"}, "joined", "sit"),
        ({"joined": "ep.site"}, "joined", "ep.site"),
        ({"join": "ep=robots.sights:episode_id"}, "join", "sights"),
        (since | {"since": "yesterday"}, "since", "For a time, write its date"),
        (since | {"since": "1234567"}, "since", "1234567"),
    ]:
        page.goto("about:blank")
        visit(page, service, **query)
        expect(page.get_by_role("alert")).to_contain_text(words)
        expect(page.locator("[aria-invalid]")).to_have_attribute("name", box)
        expect(page.get_by_role("alert").get_by_role("button")).to_have_count(0)


def test_a_newer_snapshot_of_a_joined_table_is_offered(page, service, sites):
    visit(page, service, **JOIN, joined="ep.site,", filter="episode_id = 1")
    expect(values(page, "ep.site").first).to_have_text("null")
    sites.refresh().append(pa.table({"episode_id": [1], "site": ["b"]}))
    button(page, "Search the newest snapshot").click()
    expect(values(page, "ep.site").first).to_have_text("b")


def test_a_clip_is_offered_as_no_example(page, service, table):
    visit(page, service)
    button(page, "Like").first.click()
    expect(button(page, "Search with these")).to_be_visible()
    for query in STEPS, EXAMPLE:
        page.goto("about:blank")
        visit(page, service, **query)
        expect(page.locator(".hit")).to_have_count(24)
        for name in "More like this", "Like", "Search with these":
            expect(button(page, name)).to_have_count(0)
    button(page, "Download…").click()
    expect(page.get_by_role("dialog")).to_contain_text("up to 10,000 if it has so many")


def test_the_reason_for_no_hits_is_in_view_on_a_phone(page, service, table):
    page.set_viewport_size({"width": 375, "height": 553})
    visit(page, service, vector="frame_id = 4")
    page.get_by_label("Within distance").fill("-1")
    page.keyboard.press("Enter")
    expect(page.get_by_text("No cosine distance is below 0")).to_be_in_viewport(ratio=0.9)


@pytest.mark.parametrize("width", [1360, 375])
def test_the_boxes_of_joins_and_clips_show_their_whole_hints(page, service, table, width):
    page.set_viewport_size({"width": width, "height": 800})
    visit(page, service)
    for section in "#further", "#clips":
        page.locator(f"{section} summary").click()
    is_cut = "box => (box.value = box.placeholder, box.scrollWidth > box.clientWidth)"
    boxes = page.locator(":is(#further, #clips) input").all()
    assert [box.get_attribute("name") for box in boxes if box.evaluate(is_cut)] == []
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_a_table_with_a_shredded_variant_opens(page, lake, service):
    """B750."""
    table_of_variants(lake, "robots.variants")
    visit(page, service, "robots.variants")
    expect(page.locator(".hit")).to_have_count(5)


def test_a_video_opens_by_the_first_number_that_is_a_time_in_it(page, lake, service):
    """B752."""
    rows = {"id": [1, 2], "video": [f"{service.urls[0]}/a.mp4"] * 2, "t": [300, 300]}
    rows |= {"timestamp": [None, 1799592000], "video_offset": [None, 7.0]}
    rows |= {"frame_index": [300, 300], "fps": [30, 30]}
    service.index(lake.create_table("robots.videos", pa.table(rows)), "--filter=id")
    visit(page, service, "robots.videos")
    expect(page.locator(".play")).to_have_text(["Play from 0:10", "Play from 0:07"])
