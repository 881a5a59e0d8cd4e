"""Sentences and pictures on the page, and clicks that must land where they were aimed."""

import base64
import json
import subprocess

import pytest
import requests
from harness import FRAME_INDEX, LAKEPIN, Service, eventually, frames, free_ports
from harness.encoders import StandIn, vector_of
from harness.processes import Processes
from playwright.sync_api import expect
from web.steps import PIXEL, button, copied, expect_hits, values, visit

CONSENTS = True
PASTE_LARGE_PICTURE = """async (box) => {
    const canvas = new OffscreenCanvas(2000, 1000), noise = new ImageData(2000, 1000);
    noise.data.forEach((_, at) => (noise.data[at] = Math.random() * 256));
    canvas.getContext("2d").putImageData(noise, 0, 0);
    const clipboardData = new DataTransfer();
    clipboardData.items.add(new File([await canvas.convertToBlob()], "noise.png"));
    box.dispatchEvent(new ClipboardEvent("paste", { clipboardData }));
}"""
PASTE_CLEAR_PICTURE = """async (box) => {
    const canvas = new OffscreenCanvas(700, 700), noise = new ImageData(700, 700);
    noise.data.forEach((_, at) => (noise.data[at] = at % 4 < 3 ? Math.random() * 256 : 255));
    canvas.getContext("2d").putImageData(noise, 0, 0);
    canvas.getContext("2d").clearRect(0, 0, 100, 100);
    const clipboardData = new DataTransfer();
    clipboardData.items.add(new File([await canvas.convertToBlob()], "clear.png"));
    box.dispatchEvent(new ClipboardEvent("paste", { clipboardData }));
}"""
CORNER = """async (src) => {
    const picture = Object.assign(new Image(), { src });
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    await picture.decode();
    context.drawImage(picture, 0, 0);
    return [...context.getImageData(0, 0, 1, 1).data];
}"""


@pytest.fixture(scope="module")
def stand_in():
    with StandIn() as server:
        yield server


@pytest.fixture(scope="module")
def service(lake, stand_in):
    return Service(lake, LAKEPIN_ENCODER=f"robots.frames:embedding={stand_in.url}")


def test_one_box_takes_a_sentence_or_a_picture(page, service, table, stand_in):
    visit(page, service, vector="frame_id = 7")
    box = page.get_by_label("Looks like")
    box.fill("a <b>cup</b>")
    box.press("Enter")
    expect_hits(page, service, table, vector={"prompt": "a <b>cup</b>"})
    expect(page.locator("#summary")).to_contain_text("Encoded by stand-in")

    file = {"name": "pixel.gif", "mimeType": "image/gif", "buffer": PIXEL}
    page.locator("#picture").set_input_files(file)
    by_picture = {"image": base64.b64encode(PIXEL).decode()}
    expect_hits(page, service, table, vector=by_picture)
    expect(box).to_have_value("")
    scope = {}
    exec(copied(page, "Copy as Python"), scope)
    assert list(map(str, scope["hits"]["frame_id"])) == values(page, "frame_id").all_inner_texts()
    link = copied(page, "Copy link")
    page.goto("about:blank")
    page.goto(link)
    expect_hits(page, service, table, vector=by_picture)

    box.evaluate(PASTE_LARGE_PICTURE)
    [sent] = eventually(lambda: [it for it in stand_in.calls[-1]["input"] if "image/jpeg" in it])
    expect_hits(page, service, table, vector={"image": sent})
    assert page.get_by_alt_text("Your picture").evaluate("it => it.naturalWidth") == 768

    first = values(page, "frame_id").first.inner_text()
    button(page, "More like this").first.click()
    expect_hits(page, service, table, vector={"like": f"frame_id = {first}"})
    page.locator("#picture").set_input_files(file | {"buffer": b"no picture"})
    expect(page.locator("#problem")).to_contain_text("cannot read pixel.gif as a picture")


def test_a_click_on_a_facet_keeps_the_sentences_vector(page, service, table, stand_in):
    visit(page, service, prompt="a mug")
    expect_hits(page, service, table, vector={"prompt": "a mug"})
    stand_in.reply = lambda _: (500, {})
    try:
        page.locator("#facets .value", has_text="v7").click()
        expect_hits(
            page, service, table, vector={"values": vector_of("a mug")}, filter="model = 'v7'"
        )
    finally:
        stand_in.reset()


def test_on_a_tag_a_click_keeps_the_vector_of_the_latest_sentence(
    page, lake, service, table, stand_in
):
    lake.lakepin("keep", ".".join(table.name()), "paper")
    eventually(lambda: service.status(table)["tags"])
    visit(page, service, prompt="a mug", snapshot="paper")
    expect_hits(page, service, table, vector={"prompt": "a mug"})
    facet = page.locator("#facets .value", has_text="v7")
    facet.click()
    expect_hits(page, service, table, vector={"prompt": "a mug"}, filter="model = 'v7'")
    page.get_by_label("Looks like").fill("a pan")
    page.get_by_label("Looks like").press("Enter")
    expect_hits(page, service, table, vector={"prompt": "a pan"}, filter="model = 'v7'")
    stand_in.reply = lambda _: (500, {})
    try:
        facet.click()
        expect_hits(page, service, table, vector={"values": vector_of("a pan")})
    finally:
        stand_in.reset()


def test_a_click_after_an_alter_gives_no_other_rows_than_the_facet_counted(page, lake, service):
    table = lake.create_table("robots.altered", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    visit(page, service, "robots.altered", text="slipped")
    expect_hits(page, service, table, text={"query": "slipped"})
    facet = page.locator("#facets .value", has_text="v7")
    expect(facet).to_be_visible()
    lake.lakepin("index", "alter", "robots.altered", "--stem=notes", "--wait")
    head = {"exact": str(table.current_snapshot().snapshot_id)}
    stemmed = {"text": {"query": "slipping"}, "snapshot": head}
    eventually(lambda: service.search(table, node=0, **stemmed)["hits"])
    facet.click()
    expect(page.locator("#problem")).to_contain_text("stem")


def test_a_large_transparent_picture_is_searched_on_white_and_copied(
    page, service, table, stand_in
):
    visit(page, service, order="frame_id DESC")
    expect_hits(page, service, table, order_by="frame_id DESC")
    stand_in.reset()
    page.get_by_label("Looks like").evaluate(PASTE_CLEAR_PICTURE)
    [sent] = eventually(lambda: stand_in.calls)[0]["input"]
    expect_hits(page, service, table, vector={"image": sent})
    assert min(page.evaluate(CORNER, sent)) > 250 and len(sent) > 128 << 10
    ran = subprocess.run(["sh"], input=copied(page, "Copy as curl").encode(), capture_output=True)
    hits = [str(hit["row"]["frame_id"]) for hit in json.loads(ran.stdout)["hits"]]
    assert hits == values(page, "frame_id").all_inner_texts()


def test_two_sources_of_a_vector_get_an_error_that_names_both(page, service, table):
    visit(page, service, prompt="a mug", vector="frame_id = 7")
    expect(page.locator("#problem")).to_contain_text("Similar to:fill either this or Looks like")


def test_a_second_tick_in_columns_stays_on_the_snapshot(page, lake, service):
    table = lake.create_table("robots.ticked", frames(0, 50))
    service.index(table, *FRAME_INDEX)
    visit(page, service, "robots.ticked")
    expect(page.locator("#summary")).to_contain_text("50 matching rows")
    table.refresh().append(frames(50, 10))
    service.catch_up(table)
    page.locator("details:has(#columns) summary").click()
    held = []
    page.route("**/search", lambda route: held.append(route), times=1)
    for column in ("force", "model"):
        page.locator(f"#columns input[value={column}]").click()
    expect(values(page, "model")).to_have_count(0)
    expect(page.locator("#summary")).to_contain_text("50 matching rows")


def test_the_first_click_after_typing_is_not_lost(page, service, table):
    visit(page, service)
    expect_hits(page, service, table)
    page.get_by_label("Words").fill("unsent")
    page.locator("#facets .value", has_text="v7").click(delay=100)
    expect_hits(page, service, table, filter="model = 'v7'")
    expect(page.locator("#unsent")).to_be_visible()


def test_a_double_click_counts_once(page, service, table):
    visit(page, service, like=["frame_id = 1", "frame_id = 2", "frame_id = 3"])
    button(page, "Like").first.dblclick()
    expect(page.locator("#marks p")).to_have_text("1 marked like, 0 unlike")
    button(page, "Remove frame_id = 1").dblclick(delay=200)
    expect_hits(page, service, table, vector={"like": ["frame_id = 2", "frame_id = 3"]})


def test_a_result_stays_in_place_while_the_table_moves_on(page, lake, service):
    table = lake.create_table("robots.moving", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    visit(page, service, "robots.moving")
    expect_hits(page, service, table)
    expect(page.get_by_label("Looks like")).to_be_hidden()
    parts = [button(page, "Keep snapshot…"), page.locator(".hit").first]
    places = [part.bounding_box() for part in parts]
    table.refresh().append(frames(100, 100))
    expect(page.locator("#newest")).to_be_visible()
    assert [part.bounding_box() for part in parts] == places

    page.get_by_text("Columns", exact=True).click()
    page.get_by_role("checkbox", name="force").uncheck()
    expect(values(page, "force")).to_have_count(0)
    expect(page.locator("#summary")).to_contain_text("100 matching rows")
    page.keyboard.press("Escape")
    expect(page.locator("#columns")).to_be_hidden()

    gone = {"error": {"code": "snapshot_expired", "message": "it has expired"}}
    page.route("**/search", lambda route: route.fulfill(status=410, json=gone))
    copied(page, "Copy link")
    expect(page.locator("#notice")).to_contain_text("will not work")


def test_common_mistakes_get_a_hint(page, service, table):
    visit(page, service, filter="captured_at > 2026-01-01")
    expect(page.locator("#problem")).to_contain_text("'2026-01-01'")
    visit(page, service, filter="model = null")
    expect(page.locator("#progress")).to_contain_text("write IS NULL")
    visit(page, service, vector="frame_id = 7", text="cup", order="fusion")
    expect(page.locator("#summary")).to_contain_text("the words rank rows but exclude none")


def test_the_demos_page_answers_a_prompt(page, tmp_path):
    address = f"127.0.0.1:{free_ports()}"
    with Processes(tmp_path, {"TMPDIR": str(tmp_path)}) as processes:
        demo = processes.start("demo", [LAKEPIN, "demo", "--rows=20000", f"--listen={address}"])
        eventually(lambda: "Ctrl-C" in (tmp_path / "demo.log").read_text(), timeout=300)
        assert requests.get(f"http://{address}/healthz").ok
        page.goto(f"http://{address}/")
        page.get_by_label("Looks like").fill("a blue cup")
        button(page, "Search").click()
        expect(page.locator(".hit").first).to_contain_text("the blue cup")
        expect(page.locator(".hit img").first).to_be_visible()
        page.goto("about:blank")
        demo.terminate()
        assert demo.wait() == 0
