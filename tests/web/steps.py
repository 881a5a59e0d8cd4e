"""What a user does on the page, and sees there."""

import base64
from urllib.parse import urlencode

from harness import eventually
from playwright.sync_api import expect

PIXEL = base64.b64decode("R0lGODlhAQABAIAAAP///wAAACwAAAAAAQABAAACAkQBADs=")


def values(page, column):
    """One field of every hit on show."""
    return (
        page.locator(".hit dl > div").filter(has=page.get_by_text(column, exact=True)).locator("dd")
    )


def expect_hits(page, service, table, limit=24, **request):
    """The page comes to show what the node answers to `request`."""
    answer = service.search(table, limit=limit, count=True, **request)
    expect(page.locator("#summary")).to_contain_text(f"{answer['count']:,} matching rows")
    expect(values(page, "frame_id")).to_have_text(
        [str(h["row"]["frame_id"]) for h in answer["hits"]]
    )


def visit(page, service, table="robots.frames", **query):
    page.goto(f"{service.urls[0]}/#{urlencode({'table': table} | query, doseq=True)}")


def button(page, name):
    return page.get_by_role("button", name=name, exact=True)


def copied(page, name):
    page.evaluate("navigator.clipboard.writeText('')")
    button(page, name).click()
    return eventually(lambda: page.evaluate("navigator.clipboard.readText()"))


def shown_ids(page):
    return [int(text) for text in values(page, "frame_id").all_inner_texts()]


def download(page, form, hits=None):
    button(page, "Download…").click()
    if hits:
        page.get_by_label("How many").fill(str(hits))
    page.get_by_role("dialog").get_by_role("combobox").select_option(form)
    with page.expect_download() as saved:
        button(page, "Download").click()
    return saved.value.path().read_text()
