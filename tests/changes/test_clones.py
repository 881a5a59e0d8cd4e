"""A clone of the catalog answers at the very address of the original, whose planner is running."""

import time

import pytest
from changes import writer
from changes.catalogs import NAME, Limited, are_all_there, catalog_at, copy_catalog, stop
from changes.checks import (
    await_clean_up,
    check,
    check_exact,
    index_folder,
    index_objects,
    index_status,
    near,
    nothing_rebuilt,
    outcome,
    pins,
)
from harness import FRAME_INDEX, Service, eventually, frames
from harness.clocks import ahead_by
from pyiceberg.exceptions import ForbiddenError

INSISTS = "--unwitnessed"
UNWITNESSED = ("drop", NAME, "--force", "--purge", INSISTS)
PURGES = {
    "purge": [("drop", NAME, "--force", "--purge")],
    "unwitnessed purge": [UNWITNESSED],
    "drop, then purge": [("drop", NAME, "--force", INSISTS), ("drop", NAME, "--force", "--purge")],
    "bind, then purge": [("bind", NAME), ("drop", NAME, "--force", "--purge")],
    "drop, then unwitnessed purge": [("drop", NAME, "--force", INSISTS), UNWITNESSED],
    "bind, then unwitnessed purge": [("bind", NAME), UNWITNESSED],
    "drop, then orphans": [
        ("drop", NAME, INSISTS),
        ("orphans", "--delete", "--force", "--watch-seconds=0"),
    ],
}


class Forked(Limited):
    """The bearer of the token `clone` reaches the clone."""

    def __init__(self, lake):
        super().__init__(lake.catalog)
        self.lake = lake

    def fork(self):
        self.clone = catalog_at(self.lake, copy_catalog(self.lake, "catalog", "clone"))

    def answer(self, method, target, headers, body):
        is_clone = headers.get("Authorization") == "Bearer clone"
        self.catalog = self.clone if is_clone else self.lake.catalog
        return super().answer(method, target, headers, body)

    def in_the_clone(self, *command):
        return self.lake.lakepin(*command, "--catalog-token=clone", check=False)


@pytest.fixture
def catalog(own_lake):
    with (catalog := Forked(own_lake)).serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        yield catalog


def cloned(catalog, service, **options):
    """An indexed table, and its index's objects."""
    table = service.lake.create_table(NAME, frames(0, 300), **options)
    service.index(table, *FRAME_INDEX)
    catalog.fork()
    return table, index_objects(index_folder(service.lake, table))


def metric(service, table):
    request = {"vector": near(0)}
    is_served = outcome(service, table, **request) == "ok"
    return is_served and service.search(table, **request)["reading"]["vector"][0]["by"]


@pytest.mark.parametrize("command", [("alter", "--metric=l2"), ("drop",)], ids=["alter", "drop"])
def test_it_can_neither_alter_nor_drop_the_index(catalog, own_service, command):
    service = own_service(nodes=1)
    table, objects = cloned(catalog, service)
    done = catalog.in_the_clone("index", *command, NAME)
    assert done.returncode == 2 and "may be a clone" in done.stderr
    assert index_status(service.lake, table)["pending"] is None and are_all_there(objects)
    writer.append(table, frames(300, 100))
    check(service, table)
    service.lake.lakepin("index", *command, NAME)


@pytest.mark.parametrize("refusal", [None, ForbiddenError], ids=["commits", "no commits"])
@pytest.mark.parametrize("way", PURGES)
def test_it_deletes_no_file(catalog, own_service, refusal, way):
    service, catalog.refusal = own_service(nodes=1), refusal
    table, objects = cloned(catalog, service)
    with nothing_rebuilt(service.lake):
        for command in PURGES[way]:
            catalog.in_the_clone("index", *command)
        assert are_all_there(objects)
        if refusal:
            service.lake.lakepin("index", "bind", NAME)
        check(service, table)


def test_it_deletes_no_file_under_another_name(catalog, own_service):
    service, catalog.refusal = own_service(nodes=1), ForbiddenError
    table, objects = cloned(catalog, service)
    catalog.clone.rename_table(NAME, f"{NAME}_trial")
    with nothing_rebuilt(service.lake):
        done = catalog.in_the_clone("index", "drop", f"{NAME}_trial", "--purge")
        assert "may be a clone" in done.stderr and are_all_there(objects)
        check(service, table)


def test_it_deletes_no_file_after_it_has_declared_another_index(catalog, own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, cloned(catalog, service)
    folder = index_folder(lake, table)
    stop(service.indexers[0])
    catalog.fork()
    assert catalog.in_the_clone("index", "drop", NAME).returncode == 0
    service.start_indexer(0)
    eventually(lambda: any(folder.rglob("*.objection")))
    assert catalog.in_the_clone("index", "create", NAME, "--text=notes").returncode == 0
    eventually(lambda: folder.name not in table.refresh().properties["lakepin.index"])
    restamped = time.time()
    eventually(lambda: all(it.stat().st_mtime > restamped for it in folder.rglob("*.objection")))
    catalog.in_the_clone("index", "orphans", "--delete", "--force", "--watch-seconds=0")
    assert are_all_there(objects)
    lake.lakepin("index", "bind", NAME, f"--index={folder.name}")
    eventually(lambda: metric(service, table) == "cosine")
    check(service, table)


def test_its_orphans_spare_the_index_of_a_table_that_it_has_dropped(catalog, own_service):
    service = own_service(nodes=1)
    table, objects = cloned(catalog, service)
    catalog.clone.drop_table(NAME)
    flags = ["s3://lake/tables/robots/_lakepin", "--delete", "--force", "--watch-seconds=0"]
    assert "in use" in catalog.in_the_clone("index", "orphans", *flags).stdout
    assert are_all_there(objects)
    check(service, table)


def test_where_nothing_may_commit_one_alter_undoes_its_alter(catalog, own_service):
    service, catalog.refusal = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1"), ForbiddenError
    lake, (table, _) = service.lake, cloned(catalog, service)
    catalog.in_the_clone("index", "alter", NAME, "--metric=l2", "--remove=notes")
    eventually(lambda: metric(service, table) == "l2")
    await_clean_up(lake, table)
    with nothing_rebuilt(lake):
        lake.lakepin("index", "alter", NAME, *FRAME_INDEX)
        eventually(lambda: metric(service, table) == "cosine")
    check(service, table)


@pytest.fixture(params=["refused", "no consent"])
def uncommitted(request, catalog, own_service):
    """A service, and a cloned table to which lakepin makes no commits, with its index's objects."""
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    catalog.refusal = ForbiddenError if request.param == "refused" else None
    tidy = {"write.metadata.delete-after-commit.enabled": str(request.param == "no consent")}
    return service, *cloned(catalog, service, properties=tidy)


def test_undoing_its_alters_reads_only_the_rows_that_came_since(catalog, uncommitted):
    service, table, _ = uncommitted
    lake, old = service.lake, [task.file.file_path for task in table.scan().plan_files()]
    for other in ("l2", "dot"):
        done = catalog.in_the_clone("index", "alter", NAME, f"--metric={other}")
        assert done.returncode == 0
        eventually(lambda other=other: metric(service, table) == other)
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    writer.expire(table)
    for _ in range(2):
        await_clean_up(lake, table)
    stop(service.indexers[0])
    service.start_indexer(0)
    lake.store("reset")
    lake.lakepin("index", "alter", NAME, *FRAME_INDEX)
    eventually(lambda: metric(service, table) == "cosine")
    old_files = "|".join(path.rpartition("/")[2] for path in old)
    assert not lake.store_stats(client="^indexer$", key=old_files)["requests"]
    check(service, table)


def test_without_commits_it_purges_nothing_by_way_of_another_index(catalog, uncommitted):
    service, table, objects = uncommitted
    lake, folder = service.lake, index_folder(service.lake, table)
    assert catalog.in_the_clone("index", "drop", NAME).returncode == 0
    assert catalog.in_the_clone("index", "create", NAME, "--text=notes", "--wait").returncode == 0
    stop(service.indexers[0])
    service.start_indexer(0)
    eventually(lambda: any(folder.rglob("*.objection")))
    catalog.in_the_clone("index", "orphans", "--delete", "--force", "--watch-seconds=0")
    assert are_all_there(objects)
    with nothing_rebuilt(lake):
        lake.lakepin("index", "bind", NAME, f"--index={folder.name}")
        eventually(lambda: metric(service, table) == "cosine")
    check(service, table)


def test_one_alter_undoes_the_alter_that_it_made_while_no_indexer_ran(catalog, own_service):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    lake, (table, _) = service.lake, cloned(catalog, service)
    stop(service.indexers[0])
    catalog.fork()
    catalog.in_the_clone("index", "alter", NAME, "--metric=l2", "--remove=notes")
    service.start_indexer(0)
    eventually(lambda: metric(service, table) == "l2")
    for _ in range(2):
        await_clean_up(lake, table)
    with nothing_rebuilt(lake):
        lake.lakepin("index", "alter", NAME, *FRAME_INDEX)
        eventually(lambda: metric(service, table) == "cosine")
    check(service, table)


def test_its_planner_takes_no_definition_from_a_kept_snapshot(catalog, own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, cloned(catalog, service)
    kept = table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("index", "alter", NAME, "--metric=l2", "--wait")
    stop(service.indexers[0])
    catalog.fork()
    clone = catalog.clone.load_table(NAME)
    with Service(lake, 1, LAKEPIN_CATALOG_TOKEN="clone", LAKEPIN_HOLD_SECONDS="1") as its_own:
        assert catalog.in_the_clone("keep", NAME, "paper", "--release").returncode == 0
        writer.compact(clone)
        its_own.catch_up(clone)
        assert catalog.in_the_clone("keep", NAME, "paper").returncode == 0
        eventually(lambda: kept not in pins(clone))
        # This deletes no data file, which the original would miss.
        clone.maintenance.expire_snapshots().by_id(kept).commit()
        await_clean_up(lake, table)
    service.restart_node(0)
    service.start_indexer(0)
    writer.append(table, frames(300, 100))
    check(service, table, metric="l2")
    eventually(lambda: outcome(service, table, vector=near(0), snapshot={"ref": "paper"}) == "ok")
    check_exact(service, table, kept, ref="paper")


@pytest.mark.parametrize("command", [("alter", "--metric=l2"), ("drop", "--purge")], ids=str)
@pytest.mark.parametrize("trouble", ["fast clock", "second address", "silent planner"])
def test_no_trouble_lets_it_pass_the_planner(catalog, own_lake, own_service, trouble, command):
    lake, uri = own_lake, own_lake.environment["LAKEPIN_CATALOG"]
    second = {"LAKEPIN_CATALOG": uri.replace("127.0.0.1", "localhost")}
    service = own_service(nodes=1, **(second if trouble == "second address" else {}))
    table, objects = cloned(catalog, service)
    if trouble == "fast clock":
        lake.environment |= ahead_by("2m")
    elif trouble == "silent planner":
        lake.store("faults", [{"fault": "forbidden", "key": r"\.answer$", "methods": ["PUT"]}])
    assert catalog.in_the_clone("index", *command, NAME).returncode == 2
    assert index_status(lake, table)["revision"] == 1 and are_all_there(objects)


def test_without_commits_the_indexer_tells_its_sqlite_file_from_another(own_lake, own_service):
    """One path leads each process to another file, as it does in two containers."""
    lake, real, clone = own_lake, own_lake.folder, own_lake.folder / "clone"
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table = lake.create_table(NAME, frames(0, 10), properties=tidy)
    shared = "--catalog=sqlite:////proc/self/cwd/catalog.db"
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, shared, cwd=real)
    check(own_service(nodes=1), table)
    clone.mkdir()
    copy_catalog(lake, "catalog", "clone/catalog")
    for command in ("alter", "--metric=l2"), ("drop",):
        done = lake.lakepin("index", *command, NAME, shared, cwd=clone, check=False)
        assert done.returncode == 2 and "may be a clone" in done.stderr
        lake.lakepin("index", *command, NAME, shared, cwd=real)


def test_without_commits_the_indexer_tells_its_catalog_from_another_of_its_database(own_service):
    service, tidy = own_service(nodes=1), {"write.metadata.delete-after-commit.enabled": "true"}
    lake, there = service.lake, "--catalog-name=earlier"
    table = lake.create_table(NAME, frames(0, 10), properties=tidy)
    service.index(table, *FRAME_INDEX)
    earlier = type(lake.catalog)("earlier", **lake.catalog.properties)
    earlier.create_namespace("robots")
    earlier.register_table(NAME, table.metadata_location)
    lake.lakepin("index", "bind", NAME, "--add", there)
    assert "may be a clone" in lake.lakepin("index", "drop", NAME, there, check=False).stderr
