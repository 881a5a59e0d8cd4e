"""The web page, in Chromium."""

import base64
import json
import subprocess
from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from harness import FRAME_INDEX, Service, frames, program
from playwright.sync_api import expect, sync_playwright

PIXEL = base64.b64decode("R0lGODlhAQABAIAAAP///wAAACwAAAAAAQABAAACAkQBADs=")
MARKUP = '<img src=x onerror="alert(1)"><b>Bold</b> cup'
ODD_ID = 2**63 - 1

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        quiet = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        yield playwright.chromium.launch(executable_path=program("chromium"), args=quiet)


@pytest.fixture
def page(browser):
    """A tab that must throw no error, and that the content security policy must not block."""
    with browser.new_context(permissions=["clipboard-read", "clipboard-write"]) as context:
        page, errors = context.new_page(), []
        page.set_default_timeout(60_000)
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda line: "Security Policy" in line.text and errors.append(line.text))
        yield page
        assert not errors


@pytest.fixture(scope="module")
def table(lake, service):
    rows = frames(0, 5000)
    pictures = pa.array([PIXEL] * len(rows))
    table = lake.create_table("robots.frames", rows.append_column("thumbnail", pictures))
    service.index(table, *FRAME_INDEX)
    return table


def values(page, column):
    """One field of every hit on show."""
    return (
        page.locator(".hit dl > div").filter(has=page.get_by_text(column, exact=True)).locator("dd")
    )


def expect_hits(page, service, table, limit=24, **request):
    """The page comes to show what the node answers to `request`."""
    answer = service.search(table, limit=limit, count=True, **request)
    expect(page.locator("#summary b")).to_have_text(f"{answer['count']:,} matching rows")
    expect(values(page, "frame_id")).to_have_text(
        [str(h["row"]["frame_id"]) for h in answer["hits"]]
    )


def test_from_words_to_similar_frames_and_a_link(page, service, table):
    page.goto(f"{service.urls[1]}/#table=robots.frames")
    expect_hits(page, service, table)
    expect(page.locator("#status")).to_contain_text("3 nodes")
    expect(page.locator(".hit img").first).to_have_js_property("naturalWidth", 1)

    text = {"query": "café -cup"}
    page.get_by_label("Words").fill(text["query"])
    page.keyboard.press("Enter")
    expect_hits(page, service, table, text=text)
    assert set(page.locator("mark").all_inner_texts()) == {"Café"}

    page.locator("#facets .value", has_text="v7").click()
    expect_hits(page, service, table, text=text, filter="model = 'v7'")
    page.go_back()
    expect_hits(page, service, table, text=text)
    page.get_by_role("button", name="Next page").click()
    expect_hits(page, service, table, text=text, limit=48)

    like = f"frame_id = {values(page, 'frame_id').nth(30).inner_text()}"
    page.get_by_label("Exact").check()
    expect_hits(page, service, table, text=text)
    page.get_by_role("button", name="Next page").click()
    page.get_by_role("button", name="More like this").nth(30).click()
    expect(page.get_by_label("Similar to")).to_have_value(like)
    page.get_by_label("One hit per").select_option("episode_id")
    similar = {"text": text, "vector": {"like": like}, "distinct_by": "episode_id", "exact": True}
    expect_hits(page, service, table, **similar)
    page.get_by_text("How it ran").click()
    expect(page.locator("#explain > div > b").first).to_have_text("example")

    page.get_by_role("button", name="Copy as curl").click()
    curl = page.evaluate("navigator.clipboard.readText()")
    hits = json.loads(subprocess.run(curl, shell=True, capture_output=True).stdout)["hits"]
    expect(values(page, "frame_id")).to_have_text([str(hit["row"]["frame_id"]) for hit in hits])

    page.goto(page.url.replace(service.urls[1], service.urls[2]))
    expect_hits(page, service, table, **similar)

    page.get_by_label("Filter", exact=True).fill("modl = 'v7'")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("model")
    expect(page.locator("main")).to_be_hidden()


def test_a_pinned_a_picked_and_a_kept_snapshot_stay_as_they_were(page, lake, service):
    table = lake.create_table("robots.growing", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    first = str(table.current_snapshot().snapshot_id)
    lake.lakepin("keep", "robots.growing", "early")
    page.goto(f"{service.urls[0]}/#table=robots.growing")
    page.get_by_role("button", name="Pin snapshot").click()
    table.refresh().append(frames(100, 50))
    service.catch_up(table)
    page.reload()
    expect(page.locator("#summary")).to_contain_text(f"100 matching rows in snapshot {first}")

    for choice, rows in [("", 150), (first, 100), ("", 150)]:
        page.locator("#snapshots").select_option(choice)
        expect(page.locator("#summary b")).to_have_text(f"{rows} matching rows")
    page.locator("#snapshots").select_option("other")
    page.get_by_label("Tag or snapshot id").fill("early")
    page.keyboard.press("Enter")
    expect(page.locator("#summary b")).to_have_text("100 matching rows")


def test_text_stays_text_longs_stay_exact_and_a_row_needs_no_key(page, lake, service):
    rows = {
        "episode.id": [ODD_ID, ODD_ID - 1, ODD_ID - 1],
        "notes": [MARKUP, "a cup", "the cup"],
        "embedding": pa.array([[1, 0], [0, 1], [1, 0.5]], pa.list_(pa.float32())),
    }
    table = lake.create_table("robots.odd", pa.table(rows))
    service.index(table, "--vector=embedding", "--text=notes", '--filter="episode.id"')
    page.goto(f"{service.urls[0]}/#table=robots.odd&text=bold+OR+cup&facets=episode.id")
    expect(page.locator(".hit p").first).to_have_text(MARKUP)
    expect(page.locator(".hit img, .hit b")).to_have_count(0)
    expect(values(page, "episode.id").first).to_have_text(str(ODD_ID))

    page.locator(".hit", has_text="the cup").get_by_role("button").click()
    expect(page.get_by_label("Similar to")).to_have_value("[1,0.5]")
    expect(page.locator(".hit p")).to_have_text(["the cup", MARKUP, "a cup"])
    page.locator("#facets .value", has_text=str(ODD_ID - 1)).click()
    expect(page.locator(".hit p")).to_have_text(["the cup", "a cup"])


def test_the_page_asks_for_the_token_and_keeps_it_out_of_links(page, lake, table):
    with Service(lake, nodes=1, indexers=0, LAKEPIN_TOKEN="sesame") as guarded:
        served = page.goto(f"{guarded.urls[0]}/#table=robots.frames")
        assert "default-src 'none'" in served.headers["content-security-policy"]
        page.get_by_label("Token").fill("wrong")
        page.keyboard.press("Enter")
        expect(page.get_by_role("dialog")).to_contain_text("the bearer token is wrong")
        page.get_by_label("Token").fill("sesame")
        page.keyboard.press("Enter")
        expect(page.locator(".hit")).to_have_count(24)
        page.reload()
        expect(page.locator(".hit")).to_have_count(24)
        assert "sesame" not in page.url


def test_every_kind_of_facet_narrows_to_its_count(page, lake, service):
    rows = {
        "arm": [{"side": "left's", "Force": 0.1}, {"side": None, "Force": 1e300}] * 2,
        "tags": [["a", "b"], ["a"], [], None],
        "order": [datetime(2027, 1, day, 8, tzinfo=UTC) for day in (1, 1, 1, 2)],
        "price": [Decimal("1.50"), Decimal("1.50"), None, Decimal("2.00")],
        "grip": pa.array([0.1, 0.1, 0.1, float("nan")], pa.float32()),
        "image": [{"bytes": PIXEL, "path": "a.gif"}] * 4,
    }
    table = lake.create_table("robots.kinds", pa.table(rows))
    service.index(table, '--filter=arm,tags,"order",price,grip')
    for column in service.status(table)["index"]["filter"]:
        for place in (0, 1):
            page.goto("about:blank")
            page.goto(f"{service.urls[0]}/#table=robots.kinds&facets={column}")
            expect(page.locator(".hit img")).to_have_count(4)
            value = page.locator("#facets .value").nth(place)
            count = int(value.locator("small").inner_text())
            value.click()
            expect(page.locator(".hit:visible"), column).to_have_count(count)
