"""`index orphans --delete` removes only an index's own files, and none that a table needs."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
import pytest
from changes.catalogs import NAME, ReadOnly, are_all_there, copy_catalog, indexed, stop
from changes.checks import (
    check,
    check_needs_binding,
    has_no_index,
    index_files,
    index_folder,
    index_objects,
)
from harness import FRAME_INDEX, eventually, frames
from harness.clocks import ahead_by
from harness.metastore import Metastore
from hive_metastore.ttypes import MetaException
from pyiceberg.catalog import load_catalog

PARENT = "s3://lake/tables/robots/_lakepin"


def delete_orphans(lake, *arguments, seconds=0, **options):
    watch = f"--watch-seconds={seconds}"
    return lake.lakepin("index", "orphans", "--delete", watch, *arguments, **options)


@pytest.mark.parametrize("spell", [lambda id: id.hex, str], ids=["hex", "hyphens"])
@pytest.mark.parametrize("part", ["2026", "ab" * 16, "ab" * 16 + "/objects"])
def test_a_tables_data_files_are_never_taken_for_an_index(own_lake, spell, part):
    home = f"s3://lake/tables/robots/frames-{spell(uuid.uuid4())}"
    table = own_lake.create_table(NAME, frames(0, 0), location=home)
    with table.io.new_output(file := f"{home}/{part}/part.parquet").create() as out:
        pq.write_table(frames(0, 10), out)
    table.add_files([file])
    delete_orphans(own_lake, "s3://lake/tables/robots", "--force")
    assert len(table.scan().to_arrow()) == 10


def test_only_lakepins_own_files_go_with_an_orphan(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    stop(service.indexers[0])
    strangers = [folder / "notes.txt", folder / "objects" / "2026", folder / "work" / "a.parquet"]
    for path in strangers:
        path.write_text("not lakepin's")
    lake.catalog.drop_table(NAME)
    delete_orphans(lake, PARENT, f"--index={folder.name}")
    assert sorted(index_files(folder.parent.parent)) == sorted(strangers)
    assert "every index" in lake.lakepin("index", "orphans", PARENT).stdout


@pytest.mark.parametrize("fault", [{"fault": "stall", "stall_ms": 2500}, {"fault": "forbidden"}])
def test_a_renamed_table_that_loads_slowly_or_not_at_all_keeps_its_index(own_service, fault):
    service = own_service(nodes=1)
    lake, (_, objects) = service.lake, indexed(service)
    stop(service.indexers[0])
    lake.catalog.rename_table(NAME, "robots.renamed")
    lake.store("faults", [fault | {"key": "frames/metadata/.*json$"}])
    done = delete_orphans(lake, PARENT, "--force", check=False)
    assert are_all_there(objects)
    assert done.returncode == 0 or "cannot tell" in done.stderr


def test_a_renamed_table_that_a_metastore_fails_to_show_keeps_its_index(own_lake):
    lake, metastore = own_lake, Metastore()
    metastore.get_all_databases = lambda: ["robots"]
    metastore.add(table := lake.create_table(NAME, frames(0, 10)))
    metastore.add(lake.create_table("robots.other", frames(0, 10)))
    with metastore.serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        lake.lakepin("index", "create", NAME, *FRAME_INDEX)
        files, show = index_files(index_folder(lake, table)), metastore.get_table_req

        def show_or_fail(request):
            if request.tblName == "broken":
                raise MetaException("the table is corrupt")
            return show(request)

        # It has been renamed to `broken`.
        del metastore.tables["frames"]
        metastore.get_table_req = show_or_fail
        done = delete_orphans(lake, PARENT, check=False)
    assert are_all_there(files) and "cannot tell" in done.stderr


def test_an_index_that_another_catalog_works_on_stays_even_with_force(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    uri = f"sqlite:///{lake.folder}/other.db"
    load_catalog("default", **(lake.catalog.properties | {"uri": uri}))
    with ThreadPoolExecutor() as pool:
        deleting = pool.submit(
            delete_orphans, lake, PARENT, "--force", f"--catalog={uri}", seconds=5
        )
        first = 300
        while not deleting.done():
            table.refresh().append(frames(first := first + 10, 10))
            service.catch_up(table)
    assert are_all_there(objects) and "in use" in deleting.result().stdout


def test_a_catalog_with_the_same_relative_path_is_another(own_lake):
    lake, relative = own_lake, "--catalog=sqlite:///catalog.db"
    table = lake.create_table(NAME, frames(0, 300))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, relative, cwd=lake.folder)
    files = index_files(index_folder(lake, table))
    named = f"--index={index_folder(lake, table).name}"
    (staging := lake.folder / "staging").mkdir()
    uri = f"sqlite:///{staging}/catalog.db"
    load_catalog("default", **(lake.catalog.properties | {"uri": uri}))
    assert "--force" in delete_orphans(lake, PARENT, relative, named, cwd=staging).stdout
    assert are_all_there(files) and not has_no_index(lake, NAME)


def test_an_index_in_a_marker_stays_although_the_command_lacks_its_location(own_lake, own_service):
    lake, place = own_lake, "s3://lake/indexes"
    tables = [lake.create_table(name, frames(0, 300)) for name in (NAME, "robots.trial")]
    with ReadOnly(lake.catalog).serving() as uri:
        lake.environment |= {"LAKEPIN_CATALOG": uri, "LAKEPIN_INDEX_LOCATION": place}
        service = own_service(nodes=1)
        for table in tables:
            service.index(table, *FRAME_INDEX)
        live, gone = (index_folder(lake, table) for table in tables)
        objects = index_objects(live)
        stop(service.indexers[0])
        lake.catalog.drop_table("robots.trial")
        del lake.environment["LAKEPIN_INDEX_LOCATION"]
        delete_orphans(lake, place, "--force")
        assert are_all_there(objects) and not index_objects(gone)
        check(service, tables[0])


def test_an_index_that_is_being_created_stays(own_lake):
    lake = own_lake
    lake.create_table(NAME, frames(0, 10))
    commit = {"methods": ["PUT"], "key": "metadata.json$"}
    lake.store("faults", [commit | {"fault": "stall", "stall_ms": 2000, "times": 1}])
    with ThreadPoolExecutor() as pool:
        creating = pool.submit(lake.lakepin, "index", "create", NAME, "--filter=frame_id")
        files = eventually(lambda: list(lake.objects.rglob("record.json")))
        done = delete_orphans(lake, f"--index={files[0].parent.name}", check=False)
        creating.result()
    assert done.returncode == 2 and "is no orphan" in done.stderr, done
    assert are_all_there(files) and not has_no_index(lake, NAME)


@pytest.mark.parametrize("command", ["orphans", "drop"])
def test_the_old_catalog_deletes_nothing_long_after_a_move(own_service, command):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    stop(service.indexers[0])
    moved = f"--catalog={copy_catalog(lake, 'catalog', 'moved')}"
    lake.lakepin("index", "bind", NAME, moved)
    lake.lakepin("index", "alter", NAME, "--add-filter=video_uri", moved)
    lake.environment |= ahead_by("31d")
    lake.lakepin("index", "alter", NAME, "--remove=video_uri", moved)
    if command == "drop":
        check_needs_binding(lake, table)
    else:
        lake.catalog.drop_table(NAME)
        delete_orphans(lake, PARENT, f"--index={next(iter(objects)).parents[1].name}")
    assert are_all_there(objects)


def test_the_index_of_a_table_that_is_not_shown_goes_only_if_it_is_named(own_service):
    """A catalog hides a table from a principal as if it had been dropped."""
    service = own_service(nodes=1)
    lake, (hidden, objects) = service.lake, indexed(service)
    gone = index_folder(lake, indexed(service, "robots.gone")[0])
    stop(service.indexers[0])
    file = hidden.refresh().metadata_location
    for name in (NAME, "robots.gone"):
        lake.catalog.drop_table(name)
    assert "--index" in delete_orphans(lake, PARENT).stdout
    assert are_all_there(objects) and index_files(gone)
    delete_orphans(lake, PARENT, f"--index={gone.name}")
    assert are_all_there(objects) and not index_files(gone)
    check(service, lake.catalog.register_table(NAME, file))
