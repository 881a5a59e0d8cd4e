import pyarrow as pa
from playwright.sync_api import expect
from web.steps import visit


def test_the_page_says_that_vectors_of_another_length_were_left_out(lake, service, page):
    """W232."""
    poses = pa.array([[1, at] for at in range(20)] + [[1, 2, 3]] * 7, pa.list_(pa.float32()))
    table = lake.create_table("robots.mixed", pa.table({"id": range(27), "pose": poses}))
    service.index(table, "--vector=pose", "--filter=id")
    visit(page, service, "robots.mixed", like="id = 3")
    expect(page.locator("#summary")).to_contain_text("19 matching rows")
    expect(page.locator("#summary")).to_contain_text("Rows were left out")
    expect(page.locator("#summary")).to_contain_text("in 7 of")
