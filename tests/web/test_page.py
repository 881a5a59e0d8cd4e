"""The web page, in Chromium."""

import csv
import json
import os
import re
import shlex
import signal
import subprocess
from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from harness import FRAME_INDEX, LAKEPIN, Refused, Service, eventually, frames
from harness.processes import Processes
from playwright.sync_api import expect
from pyiceberg.types import StringType
from web.steps import PIXEL, button, copied, download, expect_hits, shown_ids, values, visit

CONSENTS = True
MARKUP = '<img src=x onerror="alert(1)"><b>Bold</b> cup'
ODD_ID = 2**63 - 1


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
    expect(page.locator("#explain > div > b").first).to_contain_text("Find the examples")

    expect(page.locator("#chosen img")).to_have_count(1)
    expect(page.locator(".score").first).to_contain_text("distance")
    expect(page.get_by_label("Order").locator("option")).to_have_count(2)

    curl = copied(page, "Copy as curl")
    hits = json.loads(subprocess.run(curl, shell=True, capture_output=True).stdout)["hits"]
    expect(values(page, "frame_id")).to_have_text([str(hit["row"]["frame_id"]) for hit in hits])

    page.goto(page.url.replace(service.urls[1], service.urls[2]))
    expect_hits(page, service, table, **similar)

    page.get_by_label("Filter", exact=True).fill("modl = 'v7'")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text(re.compile("^Filter:.*model"))
    expect(page.get_by_label("Filter", exact=True)).to_have_attribute("aria-invalid", "true")
    expect(page.locator("main")).to_be_hidden()


def test_a_linked_a_picked_and_a_kept_snapshot_stay_as_they_were(page, lake, service):
    table = lake.create_table("robots.growing", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    first = str(table.current_snapshot().snapshot_id)
    lake.lakepin("keep", "robots.growing", "early")
    page.goto(f"{service.urls[0]}/#table=robots.growing")
    link = copied(page, "Copy link")
    table.refresh().append(frames(100, 50))
    service.catch_up(table)
    page.goto("about:blank")
    page.goto(link)
    expect(page.locator("#summary")).to_contain_text(f"100 matching rows in snapshot {first}")

    button(page, "Search the newest snapshot").click()
    expect(page.locator("#summary b")).to_have_text("150 matching rows")
    for choice, rows in [(first, 100), ("", 150)]:
        page.locator("#snapshots").select_option(choice)
        expect(page.locator("#summary b")).to_have_text(f"{rows} matching rows")
    page.locator("#snapshots").select_option("other")
    committed = datetime.fromtimestamp(
        (table.snapshot_by_id(int(first)).timestamp_ms + 1) / 1e3, UTC
    )
    page.get_by_label("Tag, snapshot id or time").fill(f"{committed:%F %T.%f}")
    page.keyboard.press("Enter")
    expect(page.locator("#summary b")).to_have_text("100 matching rows")
    for choice, rows in [("", 150), ("early", 100)]:
        page.locator("#snapshots").select_option(choice)
        expect(page.locator("#summary b")).to_have_text(f"{rows} matching rows")
    assert "snapshot=early" in copied(page, "Copy link")
    exec(copied(page, "Copy as Python"), python := {})
    assert python["query"]["ref"] == "early" and len(python["hits"]) == 24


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

    page.locator(".hit", has_text="the cup").get_by_text("More like this").click()
    expect(page.get_by_label("Similar to")).to_have_value(re.compile("' AND _position = 2$"))
    expect(page.locator(".hit p")).to_have_text([MARKUP, "a cup"])
    button(page, "Like").first.click()
    button(page, "Search with these").click()
    expect(page.locator("#chosen li.like")).to_have_count(2)
    expect(page.locator(".hit p")).to_have_text(["a cup"])
    page.locator("#facets .value", has_text=str(ODD_ID - 1)).click()
    expect(page.locator("#chosen li.where")).to_contain_text(str(ODD_ID - 1))
    expect(page.locator(".hit p")).to_have_text(["a cup"])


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
        for index in (0, 1):
            page.goto("about:blank")
            page.goto(f"{service.urls[0]}/#table=robots.kinds&facets={column}")
            expect(page.locator(".hit img")).to_have_count(4)
            value = page.locator("#facets .value").nth(index)
            count = int(value.locator("small").inner_text())
            value.click()
            expect(page.locator(".hit:visible"), column).to_have_count(count)


def test_a_facet_narrows_both_halves_of_an_or_without_spaces(page, lake, service):
    """W924."""
    rows = pa.table({"ep": [1, 1, 2, 2, 3], "site": list("ababa")})
    service.index(lake.create_table("robots.tight", rows), "--filter=ep,site")
    visit(page, service, "robots.tight", filter="ep=1or ep=2", facets="site")
    expect(page.locator(".hit:visible")).to_have_count(4)
    page.locator("#facets .value").first.click()
    expect(page.locator(".hit:visible")).to_have_count(2)


def test_clicks_and_copies_stay_on_the_snapshot_on_show(page, lake, service):
    table = lake.create_table("robots.moving", frames(0, 600))
    service.index(table, *FRAME_INDEX)
    first = {"exact": str(table.current_snapshot().snapshot_id)}
    visit(page, service, "robots.moving", filter="force > 0 OR force < -1 -- firm ones")
    expect(page.locator("#facets .value").first).to_be_visible()
    table.refresh().append(frames(600, 600))
    table.delete("frame_id < 20")
    service.catch_up(table)

    firm = "(force > 0 OR force < -1)"
    chosen = page.locator("#facets .value", has_text="v7")
    chosen.click()
    expect_hits(page, service, table, filter=f"{firm} AND model = 'v7'", snapshot=first)
    chosen.click()
    expect_hits(page, service, table, filter=firm, snapshot=first)
    button(page, "Next page").click()
    expect_hits(page, service, table, filter=firm, snapshot=first, limit=48)

    curl = subprocess.run(copied(page, "Copy as curl"), shell=True, capture_output=True)
    assert [hit["row"]["frame_id"] for hit in json.loads(curl.stdout)["hits"]] == shown_ids(page)
    exec(copied(page, "Copy as Python"), python := {})
    assert python["hits"]["frame_id"].to_pylist() == shown_ids(page)
    everything = service.search(table, filter=firm, snapshot=first, limit=1000)["hits"]
    ids = [hit["row"]["frame_id"] for hit in everything]
    assert download(page, "only frame_id, one a line").split() == list(map(str, ids))

    button(page, "Keep snapshot…").click()
    page.get_by_label("Name of the tag").fill("firm-grasps")
    lake.lakepin(*shlex.split(copied(page, "Copy command"))[1:])
    assert str(table.refresh().refs()["firm-grasps"].snapshot_id) == first["exact"]

    expect(button(page, "Keep snapshot…")).to_be_hidden()
    assert "firm-grasps" in copied(page, "Copy as curl")

    button(page, "Search").click()
    expect_hits(page, service, table, filter=firm)


def test_a_new_column_does_not_get_in_the_way_of_clicks(page, lake, service):
    table = lake.create_table("robots.widened", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    with table.refresh().update_schema() as update:
        update.add_column("operator", StringType())
    service.catch_up(table)
    visit(page, service, "robots.widened")
    page.locator("#facets .value", has_text="v7").click()
    expect_hits(page, service, table, filter="model = 'v7'")
    expect(values(page, "operator")).to_have_count(24)


def test_clicks_and_copies_read_a_renamed_column_as_it_is_on_show(page, lake, service):
    table = lake.create_table("robots.renamed", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    for old, new in [("force", "old_force"), ("episode_id", "force")]:
        table.refresh().update_schema().rename_column(old, new).commit()
    service.catch_up(table)
    visit(page, service, "robots.renamed", filter="force = 2")
    page.locator("#facets .value", has_text="v7").click()
    expect_hits(page, service, table, filter="force = 2 AND model = 'v7'")
    exec(copied(page, "Copy as Python"), python := {})
    assert python["hits"]["frame_id"].to_pylist() == shown_ids(page) != []


def test_marked_hits_become_examples_and_counter_examples(page, service, table):
    visit(page, service, vector="frame_id = 7")
    expect_hits(page, service, table, vector={"like": "frame_id = 7"})
    marked = [f"frame_id = {number}" for number in shown_ids(page)[:3]]
    for name, hit in [("Like", 0), ("Like", 1), ("Like", 2), ("Unlike", 2)]:
        button(page, name).nth(hit).click()
    expect(page.locator("#marks")).to_contain_text("2 marked like, 1 unlike")
    button(page, "Search with these").click()
    like = ["frame_id = 7", *marked[:2]]
    expect_hits(page, service, table, vector={"like": like, "unlike": marked[2]})
    expect(page.locator("#chosen img")).to_have_count(4)
    exec(copied(page, "Copy as Python"), python := {})
    assert python["hits"]["frame_id"].to_pylist() == shown_ids(page)

    lines = [json.loads(line) for line in download(page, "JSON Lines", 1500).splitlines()]
    ids = [line["row"]["frame_id"] for line in lines]
    assert ids[:24] == shown_ids(page) and len(set(ids)) == len(ids) == 1500
    button(page, f"Remove {marked[2]}").click()
    expect_hits(page, service, table, vector={"like": like})


@pytest.mark.parametrize("width", [1360, 380])
def test_marks_outlast_every_change_and_name_rows_by_their_key(page, lake, service, width):
    def rows(relabelled):
        labels = [f"{'new' if relabelled else 'old'}-{n}" for n in range(300)]
        return frames(0, 300).append_column("label", pa.array(labels))

    def expect_marks():
        expect(page.locator("body")).to_have_attribute("aria-busy", "false")
        expect(page.locator("#marks")).to_contain_text("1 marked like, 1 unlike")
        expect(page.locator(".hit [aria-pressed=true]")).to_have_text(["Like", "Unlike"])

    page.set_viewport_size({"width": width, "height": 800})
    table = lake.create_table(f"robots.marked{width}", rows(False))
    service.index(table, "--vector=embedding", "--filter=label,episode_id,frame_id")
    visit(page, service, f"robots.marked{width}", vector="frame_id = 7", facets="episode_id")
    expect(page.locator(".hit")).to_have_count(24)
    like, unlike = (f"frame_id = {number}" for number in shown_ids(page)[:2])
    button(page, "Like").nth(0).click()
    button(page, "Unlike").nth(1).click()

    page.get_by_label("Within distance").fill("0.9")
    button(page, "Search").click()
    expect_marks()
    if width < 720:
        page.get_by_text("Narrow by value").click()
    page.locator("#facets .value").first.click()
    expect(page.locator("#chosen .where")).to_have_count(1)
    expect_marks()
    page.get_by_text("Columns", exact=True).click()
    page.locator("#columns [value=frame_id]").uncheck()
    expect(values(page, "frame_id")).to_have_count(0)
    expect_marks()
    page.reload()
    expect_marks()
    table.refresh().overwrite(rows(True))
    service.catch_up(table)
    button(page, "Search the newest snapshot").click()
    expect(values(page, "label").first).to_contain_text("new-")
    expect_marks()

    button(page, "Search with these").click()
    chosen = ["frame_id = 7", like, unlike, "episode_id = 0"]
    expect(page.locator("#chosen code")).to_have_text(chosen)
    expect(page.locator("#marks")).to_be_hidden()
    button(page, "Download…").click()
    expect(page.get_by_role("dialog")).to_contain_text("leaves out the 3 examples")


def test_clicks_keep_what_was_typed_but_not_sent(page, service, table):
    visit(page, service, text="towel")
    typed = {"Words": "towel spoon", "Similar to": "frame_id = ", "Within distance": "0."}
    for label, text in typed.items():
        page.get_by_label(label).fill(text)
    page.locator("#facets .value", has_text="v7").click()
    query = {"text": {"query": "towel"}, "filter": "model = 'v7'"}
    expect_hits(page, service, table, **query)
    like = f"frame_id = {shown_ids(page)[0]}"
    button(page, "More like this").first.click()
    expect_hits(page, service, table, **query, vector={"like": like})
    page.go_back()
    expect_hits(page, service, table, **query)
    for label, text in typed.items():
        expect(page.get_by_label(label)).to_have_value(text)
    expect(page.locator("#unsent")).to_be_visible()

    for label in ["Similar to", "Within distance"]:
        page.get_by_label(label).fill("")
    page.keyboard.press("Enter")
    expect_hits(page, service, table, **query | {"text": {"query": "towel spoon"}})
    expect(page.locator("#unsent")).to_be_hidden()


def test_an_error_names_what_the_user_got_wrong(page, service, table):
    with pytest.raises(Refused) as alone:
        service.search(table, filter="force >")
    for query, message in [
        ({"snapshot": "2027-1-32 12:00"}, "Snapshot:.*not an ISO 8601 time"),
        ({"snapshot": "31/01/2027"}, "Snapshot:.*not an ISO 8601 time"),
        ({"snapshot": "2999-01-01"}, "Snapshot:.*in the future"),
        ({"snapshot": "v2"}, "no tag or branch `v2`"),
        (
            {"filter": "force >", "where": "model = 'v7'"},
            "Filter:" + re.escape(alone.value.message.removeprefix("filter: ")),
        ),
        ({"filter": "reviewed", "where": "gone = 1"}, "A chosen value:.*no column `gone`"),
        ({"vector": "frame_id = 7", "like": "frame_id = -1"}, "example:frame_id = -1: .*none"),
    ]:
        visit(page, service, **query)
        expect(page.get_by_role("alert")).to_contain_text(re.compile(message))


def test_a_copy_that_fails_does_not_say_that_it_copied(page, service, table):
    visit(page, service, vector="frame_id = 7", exact="true")
    expect(page.locator("#explain p")).to_contain_text("scan every matching row")
    copied(page, "Copy link")
    expect(page.locator("#notice")).to_contain_text("Copied the link")
    offered = []
    page.on("dialog", lambda dialog: (offered.append(dialog.default_value), dialog.dismiss()))
    page.evaluate("void (navigator.clipboard.writeText = () => Promise.reject(new Error()))")
    button(page, "Copy as curl").click()
    expect(page.locator("#notice")).to_be_empty()
    assert eventually(lambda: page.evaluate("1") and offered)[0].startswith("curl ")


def test_a_typed_sentence_is_fused_by_its_weight(page, service, table):
    visit(page, service, vector="frame_id = 7", text="cup", order="fusion")
    sentence = 'the 12" towel (blue'
    page.get_by_label("Words").fill(sentence)
    page.get_by_label("Text weight").fill("3")
    page.get_by_label("Any word").check()
    query = {"vector": {"like": "frame_id = 7"}, "text": {"query": sentence, "mode": "any"}}
    expect_hits(page, service, table, **query, rank="fusion", weights={"text": 3})
    assert set(page.locator("mark").all_inner_texts()) == {"the", "towel", "blue"}
    exec(copied(page, "Copy as Python"), python := {})
    assert python["hits"]["frame_id"].to_pylist() == shown_ids(page)


def test_groups_are_counted_and_the_end_is_named(page, service, table):
    visit(page, service, filter="frame_id < 1500", distinct_by="episode_id")
    expect(page.locator("#summary")).to_contain_text("30 values of episode_id among 1,500 matching")
    expect(page.locator("#facets .value").first).to_contain_text(re.compile(r"\d+ in 10$"))
    expect(page.locator("#progress")).to_have_text("Showing 24 of 30 hits.")
    button(page, "Next page").click()
    expect(page.locator("#progress")).to_have_text("That is all 30 hits.")

    page.get_by_label("Words").fill("towel")
    page.keyboard.press("Enter")
    expect(page.locator("mark").first).to_be_visible()
    page.go_back()
    expect(page.locator("#progress")).to_have_text("That is all 30 hits.")
    expect(page.locator(".hit")).to_have_count(30)


def test_a_distance_limits_the_hits_and_words_may_stand_in_any_column(page, lake, service):
    rows = {
        "task": ["lift the cup", "fold a towel", "open the door"],
        "notes": ["went well", "hit a cup", "went well"],
        "embedding": pa.array([[1, 0], [1, 0.1], [0, 1]], pa.list_(pa.float32())),
    }
    table = lake.create_table("robots.tasks", pa.table(rows))
    service.index(table, "--vector=embedding", "--text=task,notes")
    visit(page, service, "robots.tasks", text="cup")
    expect(page.locator("mark")).to_have_count(1)
    page.get_by_label("Text column").select_option("all of them")
    expect(page.locator("mark")).to_have_count(2)
    page.get_by_label("Similar to").fill("[1, 0]")
    page.get_by_label("Within distance").fill("0.001")
    page.keyboard.press("Enter")
    expect(page.locator("#progress")).to_have_text("That is the only hit.")
    exec(copied(page, "Copy as Python"), python := {})
    assert python["hits"]["task"].to_pylist() == ["lift the cup"]


def test_every_facet_value_is_in_reach_and_a_facet_fails_alone(page, lake, service):
    ids = range(110_000)
    rows = pa.table({"id": ids, "robot": [f"arm-{n % 100:02}" for n in ids]})
    service.index(lake.create_table("robots.many", rows), "--filter=id,robot")
    visit(page, service, "robots.many", facets=["id", "robot"])
    expect(page.locator("#facets")).to_contain_text("more than 100000 values")
    expect(page.locator("#facets .value")).to_have_count(8)
    button(page, "and 92 more…").click()
    expect(page.locator("#facets .value")).to_have_count(58)
    page.get_by_label("Find a value of robot").fill("97")
    page.locator("#facets .value", has_text="arm-97").click()
    expect(page.locator("#summary b")).to_have_text("1,100 matching rows")
    button(page, "Remove robot = 'arm-97'").click()
    expect(page.locator("#summary b")).to_have_text("110,000 matching rows")


def test_a_video_opens_at_its_time_and_a_csv_file_keeps_text_as_text(page, lake, service):
    clip = f"{service.urls[0]}/clips/7.mp4"
    rows = {
        "id": [ODD_ID, 2, 3, 4, 5],
        "video": [clip, f"{clip}#t=3", f"{clip}#frame=60", "javascript:alert(1)", "s3://a/b.mp4"],
        "timestamp": [61.5, 9, None, 1, 1],
        "fps": [30] * 5,
        "notes": ["=1+1", 'a "b",\nc', "", None, "-5"],
    }
    table = lake.create_table("robots.clips", pa.table(rows))
    service.index(table, "--filter=id")
    visit(page, service, "robots.clips")
    expect(page.locator(".play")).to_have_text(["Play from 1:01", "Play video", "Play from 0:02"])
    links = [link.get_attribute("href") for link in page.locator(".play").all()]
    assert links == [f"{clip}#t={seconds}" for seconds in (61.5, 3, 2)]
    expect(page.locator(".hit a")).to_have_count(6)

    saved = list(csv.DictReader(download(page, "CSV").splitlines(keepends=True)))
    assert [row["notes"] for row in saved] == ["'=1+1", 'a "b",\nc', "", "", "'-5"]
    assert saved[0]["id"] == str(ODD_ID)


def test_a_node_that_hangs_turns_the_header_red(page, lake, table):
    with Service(lake, nodes=1, indexers=0) as alone:
        visit(page, alone)
        expect(page.locator("#status .good")).to_be_visible()
        alone.nodes[0].send_signal(signal.SIGSTOP)
        expect(page.locator("#status .bad")).to_contain_text("has not answered")
        alone.nodes[0].send_signal(signal.SIGCONT)
        expect(page.locator("#status .good")).to_be_visible()


def test_an_error_is_in_view_wherever_the_page_is_scrolled(page, service, table):
    visit(page, service)
    expect(page.locator("#facets .value").first).to_be_visible()
    page.route("**/search", lambda call: call.abort())
    button(page, "Next page").click()
    expect(page.get_by_role("alert")).to_be_in_viewport()
    page.unroute("**/search")
    button(page, "Try again").click()
    expect(page.locator(".hit")).to_have_count(48)


@pytest.mark.parametrize("width", [1360, 380])
def test_the_keyboard_reaches_everything_and_the_focus_is_never_lost(page, service, table, width):
    def press(target):
        """Tabs to a control and presses it."""
        target.wait_for(state="attached")
        for _ in range(200):
            if target.evaluate("control => control === document.activeElement"):
                break
            page.keyboard.press("Tab")
        expect(target).to_be_focused()
        page.keyboard.press("Enter")

    def expect_focus():
        expect(page.locator("body")).to_have_attribute("aria-busy", "false")
        expect(page.locator(":focus")).to_be_in_viewport()
        assert page.evaluate("document.documentElement.scrollWidth") <= width

    page.set_viewport_size({"width": width, "height": 800})
    visit(page, service, text="towel")
    text, narrowed = {"query": "towel"}, "model = 'v7'"
    expect_hits(page, service, table, text=text)
    assert page.locator("aside").bounding_box()["y"] < page.locator("#hits").bounding_box()["y"]
    if width < 720:
        press(page.get_by_text("Narrow by value"))
    press(page.locator("#facets .value", has_text="v7"))
    expect_hits(page, service, table, text=text, filter=narrowed)
    expect_focus()
    press(button(page, "Next page"))
    expect(page.locator(".hit").nth(24)).to_be_focused()
    like = {"like": f"frame_id = {shown_ids(page)[24]}"}
    press(button(page, "Like").nth(24))
    for _ in range(2):
        page.keyboard.press("Tab")
    expect(button(page, "Search with the marked hits")).to_be_focused()
    expect_focus()
    page.keyboard.press("Enter")
    expect_hits(page, service, table, text=text, filter=narrowed, vector=like)
    expect_focus()
    press(button(page, f"Remove {narrowed}"))
    expect_hits(page, service, table, text=text, vector=like)
    expect_focus()


def test_a_hit_of_the_demo_plays_its_video_from_its_frame(page, tmp_path):
    with Processes(tmp_path, os.environ | {"TMPDIR": str(tmp_path)}) as processes:
        demo = processes.start("demo", [LAKEPIN, "demo", "--rows=2000"])
        printed = (tmp_path / "demo.log").read_text
        url = eventually(lambda: re.search(r"The web page: +(\S+)", printed()), timeout=300)[1]
        page.goto(f"{url}#filter=frame_id+%3D+90")
        with page.expect_popup() as opened:
            page.locator(".play").click()
        video = opened.value.locator("video")
        expect(video).to_have_js_property("videoWidth", 256)
        video.evaluate("video => ((video.muted = true), video.play())")
        expect(video).to_have_js_property("ended", True)
        assert video.evaluate("video => [video.error, video.played.start(0)]") == [None, 3]
        demo.send_signal(signal.SIGINT)
        demo.wait()


def test_a_filters_error_shows_beside_its_box_on_a_small_phone(page, service, table):
    """B232."""
    page.set_viewport_size({"width": 375, "height": 553})
    visit(page, service)
    expect_hits(page, service, table)
    box, alert = page.get_by_label("Filter", exact=True), page.get_by_role("alert")
    box.fill("no_such_column = 1")
    box.press("Enter")
    expect(alert).to_contain_text("no_such_column")
    expect(alert).to_be_in_viewport(ratio=1)
    expect(box).to_be_in_viewport(ratio=1)
    assert box.bounding_box()["y"] + box.bounding_box()["height"] <= alert.bounding_box()["y"]


@pytest.mark.parametrize("part", ["index", "reading", "sides"])
def test_a_link_that_was_cut_short_says_so(page, service, table, part):
    """B232."""
    visit(page, service, text="slipped", **{part: '{"vector":[{"col'})
    expect(page.get_by_role("alert")).to_contain_text("The link is incomplete:it was cut short")
    button(page, "Search the newest snapshot").click()
    expect_hits(page, service, table, text={"query": "slipped"})


def test_a_distance_or_a_time_that_cannot_work_gets_a_hint(page, service, table):
    """B232."""
    for distance, hint in [("-1", "No cosine distance is below 0"), ("1e-9", "Raise or clear")]:
        visit(page, service, vector="frame_id = 4", max_distance=distance)
        expect(page.locator("#progress")).to_contain_text(hint)
    visit(page, service, snapshot="yesterday")
    expect(page.get_by_role("alert")).to_contain_text("For a time, write its date")
    visit(page, service, filter="captured_at > 'yesterday'")
    expect(page.get_by_role("alert")).to_contain_text("now() - INTERVAL")
