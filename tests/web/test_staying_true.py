"""What the page shows, saves and copies is the search that it names, and no click is lost on it."""

import csv
import json
import re
import subprocess
from decimal import Decimal

import pyarrow as pa
import pytest
from harness import FRAME_INDEX, Service, eventually, frames
from playwright.sync_api import expect
from pyiceberg.types import StringType
from web.steps import button, copied, download, expect_hits, shown_ids, values, visit

CONSENTS = True


def hold(page, marker):
    """The searches that hold `marker`, which wait until they are continued."""
    held = []
    page.route(
        "**/search",
        lambda call: held.append(call) if marker in call.request.post_data else call.continue_(),
    )
    return held


def release(page, held):
    eventually(lambda: page.evaluate("1") and held)
    page.unroute("**/search")


def two_snapshots(lake, service, name):
    table = lake.create_table(name, frames(0, 100))
    service.index(table, *FRAME_INDEX)
    first = str(table.current_snapshot().snapshot_id)
    table.append(frames(100, 50))
    service.catch_up(table)
    return first


def test_a_click_during_a_search_neither_undoes_it_nor_mixes_with_it(page, service, table):
    visit(page, service, text="towel")
    expect_hits(page, service, table, text={"query": "towel"})
    held = hold(page, "spoon")
    page.get_by_label("Words").fill("spoon")
    page.keyboard.press("Enter")
    button(page, "More like this").nth(2).click(force=True)
    page.locator("#facets .value", has_text="v7").click(force=True)
    release(page, held)
    expect_hits(page, service, table, text={"query": "spoon"})
    expect(page.get_by_label("Words")).to_have_value("spoon")


def test_a_double_click_keeps_the_marks(page, service, table):
    visit(page, service, vector="frame_id = 7")
    expect_hits(page, service, table, vector={"like": "frame_id = 7"})
    like = ["frame_id = 7", f"frame_id = {shown_ids(page)[0]}"]
    button(page, "Like").first.click()
    held = hold(page, '"like":[')
    button(page, "Search with these").dblclick(delay=50)
    release(page, held)
    expect(page.locator("#chosen li")).to_have_count(2)
    expect_hits(page, service, table, vector={"like": like})


def test_retyped_words_stay_fused_and_copies_have_the_same_ranking(page, service, table):
    visit(page, service, vector="frame_id = 7", text="cup", order="fusion", exact="true")
    for words in ("", "bowl"):
        page.get_by_label("Words").fill(words)
    page.keyboard.press("Enter")
    query = {"vector": {"like": "frame_id = 7"}, "text": {"query": "bowl"}, "exact": True}
    expect_hits(page, service, table, **query, rank="fusion")
    saved = [json.loads(line) for line in download(page, "JSON Lines", 500).splitlines()]
    exec(copied(page, "Copy as Python"), python := {})
    again = python["table"].search(**python["query"], limit=500).to_arrow()
    assert again["frame_id"].to_pylist() == [hit["row"]["frame_id"] for hit in saved]


def test_back_closes_the_dialog_of_another_search(page, service, table):
    for word in ("towel", "spoon"):
        visit(page, service, text=word)
        expect_hits(page, service, table, text={"query": word})
    button(page, "Download…").click()
    page.go_back()
    expect(page.get_by_role("dialog")).to_be_hidden()


def test_a_page_that_arrives_after_back_and_forward_is_shown(page, service, table):
    for word in ("towel", "spoon"):
        visit(page, service, text=word)
        expect_hits(page, service, table, text={"query": word})
    held = hold(page, "cursor")
    button(page, "Next page").click()
    page.go_back()
    page.go_forward()
    release(page, held)
    expect_hits(page, service, table, text={"query": "spoon"}, limit=48)


def test_unsent_text_is_marked_once_it_is_left(page, service, table):
    visit(page, service, vector="frame_id = 7")
    page.get_by_label("Within distance").fill("0.1")
    page.keyboard.press("Tab")
    expect(page.locator("#unsent")).to_be_visible()


def test_the_snapshot_box_names_the_snapshot_on_show(page, lake, service):
    first = two_snapshots(lake, service, "robots.boxed")
    visit(page, service, "robots.boxed", snapshot=first)
    page.locator("#snapshots").select_option("other")
    page.get_by_label("Words").click()
    expect(page.locator("#snapshots")).to_have_value(first)

    shown_time = re.search(r" of (.*)", page.locator("#summary").inner_text())[1]
    visit(page, service, "robots.boxed")
    expect(page.locator("#summary b")).to_have_text("150 matching rows")
    newest = page.locator("#summary code").inner_text()
    page.goto(copied(page, "Copy link"))
    expect(page.locator("#snapshots")).to_have_value(newest)
    visit(page, service, "robots.boxed", snapshot=shown_time)
    expect(page.locator("#summary code")).to_have_text(first)


def test_a_tag_of_digits_is_a_tag(page, lake, service):
    first = two_snapshots(lake, service, "robots.dated")
    lake.lakepin("keep", "robots.dated", "20270106", f"--snapshot={first}")
    eventually(lambda: service.status("robots.dated")["tags"])
    visit(page, service, "robots.dated", snapshot="20270106")
    expect(page.locator("#summary code")).to_have_text(first)


def test_nothing_is_offered_of_a_snapshot_that_is_gone(page, service, table):
    visit(page, service)
    expect_hits(page, service, table)
    gone = {"error": {"code": "snapshot_expired", "message": "it has expired"}}
    page.route("**/search", lambda call: call.fulfill(status=410, json=gone))
    button(page, "Next page").click()
    expect(page.get_by_role("alert")).to_contain_text("That snapshot is gone")
    expect(button(page, "Download…").or_(button(page, "Copy link"))).to_have_count(0)


def test_numbers_and_bytes_keep_their_values(page, lake, service):
    rows = {
        "price": [Decimal("-1.50"), Decimal("2.00")],
        "force": pa.array([float("-inf"), 1e21], pa.float32()),
        "hash": [b"\x00\xff", b"'"],
    }
    service.index(lake.create_table("robots.typed", pa.table(rows)), "--filter=force,hash")
    visit(page, service, "robots.typed")
    saved, _ = csv.DictReader(download(page, "CSV").splitlines())
    assert (saved["price"], saved["force"]) == ("-1.50", "-Infinity")
    for column, place in [("force", 1), ("hash", 0), ("hash", 1)]:
        page.goto("about:blank")
        visit(page, service, "robots.typed", facets=column)
        page.locator("#facets .value").nth(place).click()
        expect(page.locator("#summary b")).to_have_text("1 matching row")


def test_a_csv_holds_bytes_as_the_command_writes_them(page, lake, service):
    rows = {
        "hash": [bytes(range(256)), b"=abc", b"", None],
        "code": pa.array([b"a\x00", b"-1", b"\\x", None], pa.binary(2)),
    }
    service.index(lake.create_table("robots.hashed", pa.table(rows)), "--filter=hash")
    visit(page, service, "robots.hashed", select=["hash", "code"])
    flags = f"--url={service.urls[0]}", "--select=hash,code", "--format=csv"
    assert download(page, "CSV") == lake.lakepin("search", "robots.hashed", *flags).stdout


@pytest.mark.parametrize("day", ["infinity", "-infinity", "1970-01-01"])
def test_a_facet_of_infinite_times_finds_its_rows(page, lake, service, day):
    ends = {"infinity": 2**63 - 1, "-infinity": 1 - 2**63, "1970-01-01": 5}
    rows = pa.table({"until": pa.array([ends[day], *ends.values()], pa.timestamp("us", "UTC"))})
    name, no_bounds = f"robots.until_{len(day)}", {"write.metadata.metrics.default": "none"}
    service.index(lake.create_table(name, rows, properties=no_bounds), "--filter=until")
    visit(page, service, name, facets="until")
    page.locator("#facets .value").get_by_text(day, exact=True).click()
    expect(page.locator("#summary b")).to_have_text("2 matching rows")


def test_copies_of_an_approximate_ranking_have_its_pages(page, service, table):
    """One search for 72 hits seldom misses other rows than three for 24, but it can."""
    visit(page, service, vector="frame_id = 7")
    for hits in 48, 72:
        button(page, "Next page").click()
        expect(page.locator(".hit")).to_have_count(hits)
    exec(copied(page, "Copy as Python"), python := {})
    assert [len(part) for part in python["hits"].to_batches()] == [24, 24, 24]
    assert python["hits"]["frame_id"].to_pylist() == shown_ids(page)
    curl = subprocess.check_output(copied(page, "Copy as curl"), shell=True, text=True)
    assert curl.count('"hits":') == 3
    assert list(map(int, re.findall(r'"frame_id":(\d+)', curl))) == shown_ids(page)


def test_signing_in_outlasts_a_silent_provider_and_keeps_unsent_text(page, lake, table):
    with Service(lake, nodes=1, indexers=0, LAKEPIN_TOKEN="secret") as guarded:
        home = f"{guarded.urls[0]}/"
        replies = [
            {"status": 503, "json": {"error": {"code": "identity_unavailable", "message": "away"}}},
            {"json": {"url": f"{home}?state=s&code=c", "state": "s", "verifier": "v"}},
        ]
        page.add_init_script("sessionStorage['lakepin-token'] ??= 'secret'")
        page.route("**/web/sign-in", lambda call: call.fulfill(**replies.pop(0)))
        page.route("**/web/token", lambda call: call.fulfill(json={"token": "secret"}))
        visit(page, guarded)
        page.get_by_label("Words").fill("unsent")
        page.evaluate("sessionStorage['lakepin-token'] = 'expired'")
        page.get_by_role("button", name="Sign in with").click()
        expect(page.get_by_role("dialog")).to_be_hidden()
        expect(page.locator("#unsent")).to_be_visible()
        assert page.evaluate("sessionStorage['lakepin-token']") == "secret"
        expect(page.get_by_label("Words")).to_have_value("unsent")


def test_another_token_sees_no_rows_that_it_may_not_search(page, service, table):
    valid = {"token": "first"}

    def guard(call):
        def refuse(status, code):
            call.fulfill(status=status, json={"error": {"code": code, "message": code}})

        if call.request.headers.get("authorization") != f"Bearer {valid['token']}":
            refuse(401, "unauthorized")
        elif valid["token"] == "stranger" and call.request.url.endswith("/search"):
            refuse(403, "forbidden")
        else:
            call.continue_()

    def enter(token):
        valid["token"] = token
        page.get_by_label("Token").fill(token)
        with page.expect_request(lambda it: it.headers.get("authorization") == f"Bearer {token}"):
            page.keyboard.press("Enter")

    hits = page.locator(".hit:visible")
    page.add_init_script("sessionStorage['lakepin-token'] ??= 'first'")
    page.route("**/v1/**", guard)
    visit(page, service)
    expect(hits).to_have_count(24)
    page.get_by_label("Filter", exact=True).fill("frame_id < 3")
    page.keyboard.press("Enter")
    expect(hits).to_have_count(3)
    page.get_by_label("Words").fill("unsent")
    enter("renewed")
    expect(hits).to_have_count(3)
    expect(page.get_by_label("Words")).to_have_value("unsent")

    enter("stranger")
    expect(page.locator("#problem")).to_contain_text("forbidden")
    expect(hits).to_have_count(0)
    with page.expect_response("**/search"):
        page.go_back()
    expect(hits).to_have_count(0)


def test_another_token_sees_no_joined_values_that_it_may_not_search(page, lake, service, table):
    """B925."""
    sites = pa.table({"episode_id": range(200), "site": ["secret"] * 200})
    service.index(lake.create_table("robots.sites", sites), "--filter=episode_id")
    valid = {"token": "first"}

    def guard(call):
        asked = call.request
        if asked.headers.get("authorization") != f"Bearer {valid['token']}":
            call.fulfill(status=401, json={"error": {"code": "unauthorized", "message": "no"}})
        elif valid["token"] != "first" and "robots.sites" in f"{asked.url} {asked.post_data}":
            call.fulfill(status=403, json={"error": {"code": "forbidden", "message": "forbidden"}})
        else:
            call.continue_()

    page.add_init_script("sessionStorage['lakepin-token'] ??= 'first'")
    page.route("**/v1/**", guard)
    visit(page, service, join="ep=robots.sites:episode_id", joined="ep.site")
    secrets = page.locator(".hit:visible", has_text="secret")
    expect(secrets).to_have_count(24)
    valid["token"] = "stranger"
    page.get_by_label("Token").fill("stranger")
    page.keyboard.press("Enter")
    expect(page.locator("#problem")).to_contain_text("forbidden")
    expect(secrets).to_have_count(0)


def test_a_copy_names_no_tag_that_has_another_index(page, lake, service):
    table = lake.create_table("robots.altered", frames(0, 100))
    service.index(table, "--vector=embedding", "--text=notes", "--filter=frame_id")
    lake.lakepin("keep", "robots.altered", "before")
    lake.lakepin("index", "alter", "robots.altered", "--metric=l2", "--add-filter=model", "--wait")
    eventually(lambda: "model" in service.status(table)["index"]["filter"])
    eventually(lambda: service.status(table)["tags"])
    for query in {"filter": "model <> 'v0'"}, {"vector": "frame_id = 7"}:
        page.goto("about:blank")
        with page.expect_response(lambda it: '"ref":"before"' in (it.request.post_data or "")):
            visit(page, service, "robots.altered", **query)
        expect(page.locator(".hit")).to_have_count(24)
        exec(copied(page, "Copy as Python"), python := {})
        assert python["hits"]["frame_id"].to_pylist() == shown_ids(page)
        assert "before" not in copied(page, "Copy link")

    lake.lakepin("keep", "robots.altered", "after")
    expect(button(page, "Keep snapshot…")).to_be_hidden()
    assert "snapshot=after" in copied(page, "Copy link")


def kept_and_changed(lake, service, name, change):
    """Makes a table with the tag `kept`, and gives a function that makes the `change` to it."""
    rows = frames(0, 100)
    rows = rows.append_column("embedding_v2", rows["embedding"][::-1])
    table = lake.create_table(name, rows.append_column("task", rows["notes"][::-1]))
    columns = ["--vector=embedding", "--vector=embedding_v2", "--text=notes,task"]
    service.index(table, *columns, "--filter=frame_id")
    lake.lakepin("keep", name, "kept")
    eventually(lambda: service.status(table)["tags"])

    def make():
        before = service.status(table)["index"]
        if change:
            lake.lakepin("index", "alter", name, *change, "--wait")
        else:
            table.refresh().update_schema().rename_column("notes", "remarks").commit()
        eventually(lambda: service.status(table)["index"] != before)

    return make


@pytest.mark.parametrize(
    ("case", "change"),
    [
        ("removed", ["--remove=embedding,notes", "--vector=embedding_v2"]),
        ("filter", ["--filter=episode_id,frame_id", "--remove=task"]),
        ("renamed", None),
    ],
)
def test_a_link_to_a_tag_outlasts_changes_of_the_index(page, lake, service, case, change):
    name = f"robots.linked_{case}"
    make_change = kept_and_changed(lake, service, name, change)
    word = frames(0, 100)["notes"].drop_null()[0].as_py().split()[0]
    links = {}
    for query in {"vector": "frame_id = 7"}, {"text": word}, {"text": word, "text_column": "*"}:
        page.goto("about:blank")
        visit(page, service, name, **query)
        expect(page.locator(".hit").first).to_be_visible()
        expect(button(page, "Keep snapshot…")).to_be_hidden()
        links[copied(page, "Copy link")] = [*map(str, shown_ids(page))]
    make_change()
    for link, ids in links.items():
        page.goto("about:blank")
        page.goto(link)
        page.wait_for_selector(".hit:visible, #problem:visible")
        assert values(page, "frame_id").all_inner_texts() == ids

    # The form stays with the link's columns, until another snapshot is chosen.
    link, ids = next(iter(links.items()))
    page.goto(link)
    expect(values(page, "frame_id")).to_have_text(ids)
    page.locator("[name=filter]").fill(f"frame_id <> {ids[0]}")
    button(page, "Search").click()
    expect(values(page, "frame_id").first).to_have_text(ids[1])
    page.locator("#snapshots").select_option("")
    newest = {"vector": {"like": "frame_id = 7"}, "filter": f"frame_id <> {ids[0]}"}
    expect(page).not_to_have_url(re.compile("kept|reading"))
    expect_hits(page, service, name, **newest)


def test_the_form_offers_the_columns_of_a_chosen_tag(page, lake, service):
    kept_and_changed(lake, service, "robots.moved", ["--remove=embedding"])()
    visit(page, service, "robots.moved", snapshot="kept", vector="frame_id = 7")
    page.wait_for_selector(".hit:visible, #problem:visible")
    assert "embedding" in page.locator("[name=vector_column] option").all_text_contents()


def test_a_link_without_a_tag_is_refused_where_it_would_show_other_hits(page, lake, service):
    make_change = kept_and_changed(lake, service, "robots.unkept", ["--metric=l2"])
    lake.catalog.load_table("robots.unkept").append(frames(100, 1))
    service.catch_up(lake.catalog.load_table("robots.unkept"))
    visit(page, service, "robots.unkept", vector="frame_id = 7")
    link = copied(page, "Copy link")
    make_change()
    page.goto("about:blank")
    page.goto(link)
    page.wait_for_selector(".hit:visible, #problem:visible")
    assert "was searched by cosine" in page.locator("#problem").inner_text()
    button(page, "Search").click()
    expect(page.locator(".hit")).to_have_count(24)


def test_the_newest_snapshot_is_offered_in_format_1_and_after_a_rollback(page, lake, service):
    table = lake.create_table("robots.first", frames(0, 100), properties={"format-version": "1"})
    service.index(table, *FRAME_INDEX)
    first = table.current_snapshot().snapshot_id
    visit(page, service, "robots.first")
    expect(page.locator("#summary b")).to_have_text("100 matching rows")
    for rows, change in [
        (150, lambda: table.refresh().append(frames(100, 50))),
        (100, lambda: table.refresh().manage_snapshots().rollback_to_snapshot(first).commit()),
    ]:
        expect(button(page, "Search the newest snapshot")).to_be_hidden()
        change()
        button(page, "Search the newest snapshot").click()
        expect(page.locator("#summary b")).to_have_text(f"{rows} matching rows")


def test_an_older_snapshot_shows_the_columns_that_it_has(page, lake, service):
    first = two_snapshots(lake, service, "robots.grown")
    table = lake.catalog.load_table("robots.grown")
    with table.update_schema() as update:
        update.add_column("site", StringType()).rename_column("episode_id", "run_id")
    eventually(lambda: "site" in [it["name"] for it in service.status(table)["schema"]])
    visit(page, service, "robots.grown", snapshot=first)
    expect(page.locator("#summary b")).to_have_text("100 matching rows")
    button(page, "Search the newest snapshot").click()
    expect(page.locator("#summary b")).to_have_text("150 matching rows")
    expect(values(page, "run_id")).to_have_count(24)
