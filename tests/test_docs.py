"""The docs match the program, and their links lead somewhere."""

import re
import subprocess
import sys
from functools import cache

from harness.processes import LAKEPIN, REPOSITORY

FOLDERS = ["bench", "clients", "crates", "deploy", "docs", "experiments", "journal", "tests"]
CODE_BLOCK = re.compile(r"^```.*?^```", re.DOTALL | re.MULTILINE)


def files(*patterns):
    found = [it for name in FOLDERS for ends in patterns for it in (REPOSITORY / name).rglob(ends)]
    return [it for it in found if "/." not in str(it.relative_to(REPOSITORY))]


@cache
def anchors(page):
    """As GitHub names them."""
    headings = re.findall(r"^#+ (.*)", CODE_BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", it.lower()).replace(" ", "-") for it in headings}


def broken_links(page):
    prose = re.sub(r"`[^`\n]*`", "", CODE_BLOCK.sub("", page.read_text()))
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose):
        path, _, anchor = link.partition("#")
        target = (page.parent / path).resolve() if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def test_a_missing_page_or_heading_is_found(tmp_path):
    page = tmp_path / "a.md"
    page.write_text("# A `b`'s c\n[1](#a-bs-c) [2](a.md#d) [3](b.md) `[4](c.md)`\n```\n# d\n```\n")
    assert list(broken_links(page)) == ["a.md#d", "b.md"]


def test_every_link_leads_somewhere():
    pages = [*REPOSITORY.glob("*.md"), *files("*.md")]
    broken = [f"{it.relative_to(REPOSITORY)}: {link}" for it in pages for link in broken_links(it)]
    assert not broken, "\n".join(broken)


def test_the_pages_that_code_names_exist():
    scripts = [it for it in (REPOSITORY / "scripts").iterdir() if it.is_file()]
    for source in [*files("*.rs", "*.py", "*.js", "*.yaml"), *scripts]:
        for page in re.findall(r"(?<![\w/])(?:docs|journal)/[\w./-]+\.md", source.read_text()):
            assert (REPOSITORY / page).exists(), f"{source} names {page}"


def bugs_on(page):
    return re.findall(r"^- ([LSWHB]\d+):", (REPOSITORY / page).read_text(), re.MULTILINE)


def test_the_readme_lists_the_open_losses_and_wrong_answers():
    assert bugs_on("README.md") == [it for it in bugs_on("docs/known-issues.md") if it[0] in "LSW"]


def test_the_known_issues_list_every_bug_that_a_test_expects():
    listed = bugs_on("docs/known-issues.md")
    for source in files("*.py"):
        for bug in re.findall(r'known_bug\(\s*"([LSWHB]\d+)"', source.read_text()):
            assert bug in listed, f"{source} expects {bug}"
    assert [bug for bug in listed if not any(REPOSITORY.glob(f"journal/bugs/{bug}-*"))] == []


def test_the_reference_is_current(tmp_path):
    script = REPOSITORY / "scripts" / "write_reference.py"
    subprocess.run([sys.executable, script, LAKEPIN, "--out", tmp_path], check=True)
    for name in ["cli.md", "http.md"]:
        stored = (REPOSITORY / "docs" / "reference" / name).read_text()
        assert stored == (tmp_path / name).read_text(), f"run scripts/write_reference.py {LAKEPIN}"
