"""A clone at the original's address changes no kept name where it can be told apart (W237)."""

from contextlib import contextmanager

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, copy_catalog, point_at, stop
from changes.checks import outcome
from changes.test_clones import Forked
from changes.test_engine_tags import PAPER, begin, both_modes, check_refused, stem, tag
from formats.histories import restore_at_own_address, towels
from formats.test_earlier_tags import ARCHIVES
from harness import eventually, kept_tag
from harness.job import behind_rest

KEEP, RELEASE = ("keep", NAME, "paper"), ("keep", NAME, "paper", "--release")


@pytest.fixture
def catalog(own_lake):
    with (catalog := Forked(own_lake)).serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        yield catalog


@contextmanager
def in_another_database(lake):
    """The catalog's address leads to a copy meanwhile."""
    file = lake.folder / "catalog.db"
    copy_catalog(lake, "catalog", "clone")
    original = file.rename(lake.folder / "original.db")
    (lake.folder / "clone.db").rename(file)
    yield
    original.rename(file)


def check_that_the_original_chooses_the_words(service):
    check_refused(service)
    stem(service)
    service.lake.lakepin(*KEEP)
    assert towels(service, NAME, **PAPER) == 2


@both_modes
def test_another_database_keeps_no_name_while_no_indexer_runs(own_service, commits):
    service, lake, table = begin(own_service, commits=commits)
    tag(table)
    service.close()
    with in_another_database(lake):
        done = lake.lakepin(*KEEP, check=False)
    check_that_the_original_chooses_the_words(own_service(nodes=1))
    assert done.returncode == 2 and "another database" in done.stderr


def test_nor_does_it_release_a_name_whose_tag_it_has_sealed(own_service):
    service, lake, table = begin(own_service, commits=True)
    kept_tag(lake, table, "paper")
    service.close()
    with in_another_database(lake):
        lake.lakepin(*KEEP, "--unwitnessed")
        done = lake.lakepin(*RELEASE, check=False)
    assert outcome(own_service(nodes=1), table, snapshot=PAPER) == "ok"
    assert done.returncode == 2 and "another database" in done.stderr


def test_nor_does_its_repeated_create_write_the_registry(own_service):
    service, lake, table = begin(own_service, commits=True)
    service.close()
    ours = [key for key in table.refresh().properties if key.startswith("lakepin")]
    table.transaction().remove_properties(*ours).commit_transaction()
    with in_another_database(lake):
        done = lake.lakepin("index", "create", NAME, "--text=notes", check=False)
    assert done.returncode == 2 and "another database" in done.stderr
    lake.lakepin("index", "create", NAME, "--text=notes")
    assert "lakepin.index" in table.refresh().properties


@pytest.mark.parametrize("command", [KEEP, ("index", "alter", NAME, "--filter=id")], ids=str)
def test_an_outdated_clone_does_not_note_its_tags_by_an_upgrade(own_lake, command):
    def index_files():
        return {it: it.read_bytes() for it in own_lake.objects.glob("**/_lakepin/**/*.json")}

    table = restore_at_own_address(own_lake, ARCHIVES / "format-5.tar.gz")
    point_at(table, table.properties["backup"])
    before = index_files()
    done = own_lake.lakepin(*command, check=False)
    assert before and index_files() == before
    assert done.returncode == 2 and "a commit that it lacks" in done.stderr


@both_modes
def test_on_rest_an_indexer_tells_the_clone(catalog, own_service, commits):
    """Where lakepin may commit, the clone need not even differ."""
    service, _, table = begin(own_service, commits=commits)
    tag(table)
    catalog.fork()
    if not commits:
        tag(catalog.clone.load_table(NAME), "trial")
    done = catalog.in_the_clone(*KEEP)
    check_that_the_original_chooses_the_words(service)
    assert done.returncode == 2 and "may be a clone" in done.stderr


@both_modes
@pytest.mark.parametrize("has_indexer", [False, True], ids=["no indexer", "indexer"])
@pytest.mark.parametrize("is_rest", [False, True], ids=["sql", "rest"])
def test_the_original_keeps_and_releases_after_commits_and_an_expiry(
    own_lake, own_service, is_rest, has_indexer, commits
):
    if is_rest:
        own_lake.enter_context(behind_rest(own_lake))
    service, lake, table = begin(own_service, commits=commits)
    if not has_indexer:
        stop(service.indexers[0])
    for _ in range(3):
        writer.append(table.refresh(), pa.table({"notes": ["cup"]}))
        writer.expire(table)
        tag(table)
        lake.lakepin(*KEEP)
        lake.lakepin(*RELEASE)
    tag(table)
    lake.lakepin(*KEEP)
    if not has_indexer:
        service.start_indexer(0)
    eventually(lambda: towels(service, NAME, **PAPER) == 1)
