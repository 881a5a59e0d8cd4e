import pyarrow as pa
import pytest
from harness import FRAME_INDEX, frames, program
from playwright.sync_api import expect, sync_playwright
from web.steps import PIXEL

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
