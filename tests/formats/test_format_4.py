"""An index of release 0.4.0 serves throughout its upgrade, at whatever moment that comes."""

import json
import shutil
from pathlib import Path

import pytest
from changes.catalogs import (
    ReadOnly,
    await_a_look,
    await_record,
    catalog_at,
    point_at,
    relocate,
    stop,
)
from changes.checks import (
    has_no_index,
    index_files,
    index_folder,
    index_status,
    nothing_rebuilt,
)
from formats.histories import COPY, commit, resume, towels
from harness import Lake, Service, eventually
from harness.archives import TABLE, choose_commits, restore

ALTER = ["index", "alter", TABLE, "--add-filter=id"]


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def one_node(lake, **variables):
    return Service(lake, 1, 0, memory="0", disk="0", LAKEPIN_COMMIT_GAP_MS="100", **variables)


def start_indexer(service):
    """Returns once it has stored the index in today's format, and has had a look at it."""
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    eventually(lambda: list(service.lake.objects.rglob("work/8/planner")))
    await_a_look(service.lake)


def stored(lake):
    return {path: path.read_bytes() for path in lake.objects.rglob("*.json")}


def head_and_paper(service, table=TABLE):
    return [towels(service, table), towels(service, table, ref="paper")]


def lose_the_folder(service):
    stop(service.indexers[0])
    shutil.rmtree(index_folder(service.lake, TABLE))
    service.restart_node(0)
    service.start_indexer(0)


@pytest.mark.parametrize("history", ["kept", "replaced", "unstamped"])
def test_it_serves_before_and_after_the_first_indexer_and_nothing_is_rebuilt(lake, history):
    resume(lake, history)
    if history == "unstamped":
        lake.environment["LAKEPIN_CATALOG"] = lake.enter_context(ReadOnly(lake.catalog).serving())
    before, service = stored(lake), one_node(lake)
    assert towels(service, ref="paper") == 1
    if history != "replaced":
        assert towels(service) == 2
        lake.lakepin("verify", TABLE)
    assert not index_status(lake, TABLE)["rebuilding"] and stored(lake) == before

    if history == "replaced":
        start_indexer(service)
    else:
        with nothing_rebuilt(lake):
            start_indexer(service)
    commit(service, lake.catalog.load_table(TABLE))
    assert head_and_paper(service) == [2, 1]
    lake.lakepin("verify", TABLE)
    lose_the_folder(service)
    assert head_and_paper(service) == [2, 1]


def test_its_page_maps_are_packed_in_the_background_without_a_read_of_the_table(lake):
    resume(lake, "kept")
    service, objects = one_node(lake), index_folder(lake, TABLE) / "objects"
    old = {path: path.read_bytes() for path in objects.iterdir()}
    files = json.loads(lake.lakepin("verify", TABLE, "--json").stdout)["files"]

    def packed():
        new = b"".join(path.read_bytes() for path in objects.glob("?" * 32) if path not in old)
        return [path for path, contents in old.items() if contents in new]

    with nothing_rebuilt(lake):
        start_indexer(service)
        eventually(lambda: len(packed()) == files)
        maps = "|".join(path.name for path in packed())

        def needs_no_old_map():
            before = lake.store_stats(key=maps)["requests"]
            lake.lakepin("verify", TABLE)
            return lake.store_stats(key=maps)["requests"] == before

        eventually(needs_no_old_map)
    service.restart_node(0)
    assert head_and_paper(service) == [2, 1]


def test_a_rebuild_of_format_1_that_was_left_halfway_changes_no_definition(lake):
    resume(lake, "rebuilding")
    service, table = one_node(lake), lake.catalog.load_table(TABLE)
    snapshots = [str(snapshot.snapshot_id) for snapshot in table.snapshots()]
    start_indexer(service)
    assert [towels(service, exact=it) for it in snapshots] == [1, 1, 2]
    lake.lakepin("index", "bind", TABLE)
    lose_the_folder(service)
    assert [towels(service, exact=it) for it in snapshots] == [1, 1, 2]


def test_every_snapshot_and_tag_keeps_its_definition_and_its_columns(lake):
    resume(lake, "kept")
    service, table = one_node(lake, LAKEPIN_HOLD_SECONDS="2"), lake.catalog.load_table(TABLE)
    snapshots = [str(snapshot.snapshot_id) for snapshot in table.snapshots()]

    def check():
        assert [towels(service, ref=tag) for tag in ("paper", "head", "labelled")] == [1, 1, 2]
        assert [towels(service, exact=it) for it in snapshots] == [1] + [2] * 12
        labelled = {"snapshot": {"ref": "labelled"}, "reading": {"schema_id": 1}}
        assert service.search(table, **labelled)["hits"][0]["row"].keys() == {
            "id",
            "notes",
            "label",
        }

    check()
    start_indexer(service)
    commit(service, table, 10)
    (orphan := index_folder(lake, table) / "objects" / ("ab" * 16)).write_bytes(b"unused")
    eventually(lambda: not orphan.exists())
    stop(service.indexers[0])
    service.restart_node(0)
    check()
    lose_the_folder(service)
    check()


def test_an_alter_that_was_under_way_is_finished(lake):
    resume(lake, "altering")
    service = one_node(lake)
    assert head_and_paper(service) == [1, 1] and index_status(lake, TABLE)["pending"]
    start_indexer(service)
    eventually(lambda: towels(service) == 2)
    assert towels(service, ref="paper") == 1
    lose_the_folder(service)
    assert head_and_paper(service) == [2, 1]


def test_a_drop_that_was_under_way_holds_and_can_be_finished(lake):
    resume(lake, "dropping")
    (objects,) = lake.objects.rglob("frames-*/*/objects")
    assert has_no_index(lake, TABLE) and index_files(objects.parent)
    assert "commits robots.frames off" in lake.lakepin("index", "drop", TABLE, "--purge").stdout
    lake.lakepin("index", "commits", TABLE, "off", "--remove-guard")
    table = lake.catalog.load_table(TABLE)
    assert not index_files(objects.parent) and table.refs().keys() == {"main", "paper"}
    assert not [key for key in table.properties if key.startswith("lakepin.")]


def test_a_drop_that_was_under_way_can_be_undone(lake):
    resume(lake, "dropping")
    lake.lakepin("index", "bind", TABLE)
    assert head_and_paper(one_node(lake)) == [1, 1]


def test_a_new_index_can_follow_a_drop_that_was_under_way(lake):
    resume(lake, "dropping")
    service = Service(lake, nodes=1)
    service.index(lake.catalog.load_table(TABLE), "--text=notes", "--stem=notes")
    assert towels(service) == 2


def test_both_addresses_of_a_handover_are_served_and_only_the_first_may_decide(lake):
    second = resume(lake, "moved")
    here, there = one_node(lake), one_node(lake, LAKEPIN_CATALOG=second)

    def rows():
        assert head_and_paper(here) == head_and_paper(there) == [1, 1]
        return [service.search(TABLE, count=True)["count"] for service in (here, there)]

    assert rows() == [2, 3]
    with nothing_rebuilt(lake):
        start_indexer(there)
    commit(there, catalog_at(lake, second).load_table(TABLE))
    here.restart_node(0)
    assert rows() == [2, 4]
    assert "index bind" in lake.lakepin(*ALTER, f"--catalog={second}", check=False).stderr
    lake.lakepin("index", "bind", TABLE, f"--catalog={second}")
    lake.lakepin(*ALTER, f"--catalog={second}", "--wait")


@pytest.mark.parametrize(("chosen", "expected"), [(0, 1), (1, 2)])
def test_a_user_chooses_between_the_definitions_of_two_addresses(lake, chosen, expected):
    uris = [lake.catalog_uri, resume(lake, "disputed")]
    services = [one_node(lake, LAKEPIN_CATALOG=uri) for uri in uris]
    before, service = stored(lake), services[chosen]
    service.start_indexer(0)
    eventually(lambda: "index bind" in (service.folder / "indexer-0.log").read_text())
    assert "index bind" in lake.lakepin("index", "status", f"--catalog={uris[chosen]}").stdout
    assert [head_and_paper(it) for it in services] == [[1, 1]] * 2 and stored(lake) == before
    lake.lakepin("index", "bind", TABLE, f"--catalog={uris[chosen]}")
    commit(service, catalog_at(lake, uris[chosen]).load_table(TABLE))
    eventually(lambda: not index_status(lake, TABLE)["pending"])
    service.restart_node(0)
    assert head_and_paper(service) == [expected, 1]


def test_a_table_and_its_copy_each_keep_their_index(lake):
    resume(lake, "copied")
    service = one_node(lake)
    assert (head_and_paper(service), towels(service, COPY)) == ([1, 1], 2)
    # This stores only the one index.
    lake.lakepin("keep", TABLE, "other")
    service.restart_node(0)
    assert (head_and_paper(service), towels(service, COPY)) == ([1, 1], 2)
    with nothing_rebuilt(lake):
        start_indexer(service)
    for name in (TABLE, COPY):
        commit(service, lake.catalog.load_table(name))
    assert (head_and_paper(service), towels(service, COPY)) == ([1, 1], 2)


def test_nothing_is_stored_while_an_old_planner_has_its_lease(lake):
    resume(lake, "kept")
    lease = index_folder(lake, TABLE) / "work/4/planner"
    lease.parent.mkdir(parents=True, exist_ok=True)
    before, service = stored(lake), one_node(lake)
    lease.write_bytes(b"just renewed")
    service.start_indexer(0)
    eventually(lambda: "earlier release" in (service.folder / "indexer-0.log").read_text())
    drop, bind = ["index", "drop", TABLE, "--force", "--purge"], ["index", "bind", TABLE]
    for command in (
        ALTER,
        drop,
        bind,
        ["keep", TABLE, "other"],
        ["keep", TABLE, "paper", "--release"],
    ):
        lease.touch()
        assert "upgrade or stop them" in lake.lakepin(*command, check=False).stderr
    assert head_and_paper(service) == [2, 1] and stored(lake) == before
    lease.unlink()
    commit(service, lake.catalog.load_table(TABLE))
    assert head_and_paper(service) == [2, 1]


def test_an_upgrade_that_ends_between_its_two_writes_serves_and_is_finished(lake):
    resume(lake, "kept")
    table, state = lake.catalog.load_table(TABLE), index_folder(lake, TABLE) / "state.json"
    (registry,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")

    def formats():
        return [json.loads(path.read_text())["format"] for path in (state, registry)]

    lake.store("faults", [{"fault": "forbidden", "key": registry.name, "methods": ["PUT"]}])
    assert lake.lakepin("keep", TABLE, "other", check=False).returncode and formats() == [8, 4]
    lake.store("faults", [])
    service = one_node(lake)
    assert head_and_paper(service) == [2, 1]
    with nothing_rebuilt(lake):
        start_indexer(service)
    assert formats() == [8, 8]
    lose_the_folder(service)
    assert head_and_paper(service) == [2, 1] and towels(service, ref="head") == 1


@pytest.mark.parametrize("lost", ["*/*/state.json", "*.json", "**/*.json"])
def test_a_file_that_was_lost_before_the_upgrade_costs_no_definition(lake, lost):
    resume(lake, "kept")
    for path in list(index_folder(lake, TABLE).parents[1].glob(lost)):
        path.unlink()
    choose_commits(lake, TABLE)
    service = Service(lake, nodes=1)
    commit(service, lake.catalog.load_table(TABLE))
    assert head_and_paper(service) == [2, 1] and towels(service, ref="head") == 1


def test_a_table_that_deletes_its_metadata_files_gets_no_commit_without_consent(lake):
    resume(lake, "kept")
    service, table = one_node(lake), lake.catalog.load_table(TABLE)
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table.transaction().set_properties(tidy).commit_transaction()
    before = table.properties, table.refs().keys()
    service.start_indexer(0)
    # The consent was given before the table had that property, and the guard can age.
    eventually(lambda: "index commits" in (service.folder / "indexer-0.log").read_text())
    assert "index commits" in lake.lakepin("keep", TABLE, "other", check=False).stderr
    assert "index commits" in lake.lakepin("doctor", TABLE, check=False).stdout
    assert (table.refresh().properties, table.refs().keys()) == before
    lake.lakepin("index", "commits", TABLE, "on")
    commit(service, table)
    assert head_and_paper(service) == [2, 1]
    lake.lakepin("keep", TABLE, "other")
    await_record(lake, table)


def test_a_lost_registry_undoes_no_alter_where_the_table_keeps_its_old_record(lake):
    resume(lake, "kept")
    table = lake.catalog.load_table(TABLE)
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table.transaction().set_properties(tidy).commit_transaction()
    assert "on` or `off" in lake.lakepin(*ALTER, check=False).stderr
    lake.lakepin("index", "commits", TABLE, "on")
    record = table.refresh().metadata_location
    lake.lakepin(*ALTER)
    point_at(table, record)
    (registry,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")
    registry.unlink()
    assert index_status(lake, TABLE)["pending"]["filter"] == ["id"]


def test_a_restore_to_before_a_move_under_the_old_release_keeps_the_index(lake):
    resume(lake, "kept")
    table = lake.catalog.load_table(TABLE)
    backup, old = table.metadata_location, table.location()
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://lake"
    relocate(lake, table, new := f"{old}-2")
    state = index_folder(lake, TABLE) / "state.json"
    noted = json.loads(state.read_text())
    noted["state"]["owner"]["folder"] = new
    state.write_text(json.dumps(noted))
    lake.lakepin("keep", TABLE, "other")
    point_at(table, backup)
    assert head_and_paper(Service(lake, nodes=1)) == [2, 1]


def test_a_create_of_an_older_release_replaces_no_index_without_a_stamp(lake):
    """The table of an archive loses its stamp, and gets it back as if from that command."""
    table = restore(lake, Path(__file__).parent / "kept/format-3.tar.gz")
    stamp = {key: text for key, text in table.properties.items() if key.startswith("lakepin.")}
    for name in [it for it in table.refs() if it.startswith("lakepin-")]:
        table.manage_snapshots().remove_tag(name).commit()
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table.transaction().remove_properties(*stamp).set_properties(tidy).commit_transaction()
    lake.lakepin("index", "create", TABLE, "--filter=frame_id")
    own = index_folder(lake, TABLE)
    table.transaction().set_properties(stamp).commit_transaction()
    assert index_folder(lake, TABLE) == own
    lake.catalog.rename_table(TABLE, name := "robots.renamed")
    lake.lakepin("index", "alter", name, "--add-filter=model")
    assert index_folder(lake, name) == own
    lake.lakepin("index", "drop", name, "--force")
    assert "has no index" in lake.lakepin("index", "status", name, check=False).stderr
