"""lakepin commits to a table only with the operator's consent (L60, L80, L81, L90)."""

import json
import shutil
from contextlib import ExitStack

import pytest
from changes import writer
from changes.catalogs import (
    NAME,
    ReadOnly,
    await_a_look,
    await_record,
    catalog_at,
    copy_catalog,
    outlast_the_log,
    second_address,
    stop,
)
from changes.checks import has_no_index, index_folder, index_status, nothing_rebuilt, outcome, pins
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.clouds import glue_lake, hive, hive_lake, moto
from harness.job import behind_rest
from harness.outside import postgres

ENDLESS = 2**63 - 1
TRINO = {"trino_query_id": "20240101_000000_00001_abcde"}
BRISK = {"LAKEPIN_COMMIT_GAP_MS": "100", "LAKEPIN_HOLD_SECONDS": "2"}


@pytest.fixture
def lake(own_lake):
    own_lake.commits = False
    return own_lake


def lake_on(kind, folder, stack):
    """The processes accept every risk of the catalog, so that only the consent is lacking."""
    enter = stack.enter_context
    match kind:
        case "postgres":
            lake = enter(Lake(folder, catalog_uri=enter(postgres()), commits=True))
        case "glue":
            lake = enter(glue_lake(folder, enter(moto())))
        case "hive 2.3.9" | "hive 2.3.10":
            lake = enter(hive_lake(folder, enter(hive(kind.split()[1]))))
        case _:
            lake = enter(Lake(folder, commits=True))
    if kind == "rest":
        enter(behind_rest(lake))
    lake.accept("late-commits")
    lake.accept("clones")
    lake.commits = False
    return lake


def commits(lake, *choice, check=True):
    return lake.lakepin("index", "commits", NAME, *choice, check=check)


def our_tags(table):
    return {name: it for name, it in table.refresh().refs().items() if name.startswith("lakepin")}


def has_properties(table):
    return any(key.startswith("lakepin") for key in table.refresh().properties)


def finding(lake, check):
    lines = lake.lakepin("doctor", NAME, "--json", check=False).stdout.splitlines()
    return next((it for it in map(json.loads, lines) if it["check"] == check), None)


@pytest.mark.parametrize(
    "kind", ["sqlite", "postgres", "rest", "glue", "hive 2.3.9", "hive 2.3.10"]
)
def test_by_default_no_command_and_no_indexer_changes_the_table(tmp_path, kind):
    def metadata_files():
        return set(tmp_path.rglob("*.metadata.json"))

    def run(*command, **options):
        done = lake.lakepin(*command, **options)
        assert (table.refresh().metadata_location, metadata_files()) == written, command
        return done

    with ExitStack() as stack:
        lake = lake_on(kind, tmp_path, stack)
        table, service = lake.create_table(NAME, frames(0, 100)), Service(lake, nodes=1, **BRISK)
        written = table.metadata_location, metadata_files()
        run("doctor", NAME, check=False)
        run("index", "create", NAME, *FRAME_INDEX, "--wait")
        service.catch_up(table)
        page = {"limit": 10, "order_by": "frame_id"}
        cursor = service.search(table, **page)["next_cursor"]
        assert table.refresh().metadata_location == written[0]

        table.overwrite(frames(100, 50))
        written = table.metadata_location, metadata_files()
        service.catch_up(table)
        assert len(service.search(table, **page, cursor=cursor)["hits"]) == 10
        run("index", "alter", NAME, "--add-filter=video_uri", "--wait")
        eventually(lambda: outcome(service, table, filter="video_uri = ''") == "ok")
        assert "index commits" in run("keep", NAME, "paper", check=False).stderr
        assert not index_status(lake, table)["commits"]
        for command in [("doctor", NAME), ("verify", NAME), ("index", "commits", NAME, "off")]:
            run(*command)
        run("index", "drop", NAME)
        run("index", "bind", NAME)
        service.catch_up(table)
        stop(service.indexers[0])
        run("index", "alter", NAME, "--remove=video_uri")
        run("index", "drop", NAME, "--purge", "--unwitnessed", "--remove-guard")


def test_create_tells_of_the_choice_in_two_lines(lake):
    lake.create_table(NAME, frames(0, 10))
    _, mode, other = lake.lakepin("index", "create", NAME, *FRAME_INDEX).stdout.splitlines()
    assert "makes no commits" in mode and "five minutes" in mode and f"commits {NAME} on" in other
    created = lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--commits")
    _, mode, other = created.stdout.splitlines()
    assert "commits tags" in mode and "1.10" in other and f"commits {NAME} off" in other
    lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    assert index_status(lake, NAME)["commits"]


@pytest.mark.parametrize("is_rest", [False, True], ids=["sql", "rest"])
def test_off_makes_one_commit_that_moves_and_frees_nothing(lake, is_rest):
    if is_rest:
        lake.enter_context(behind_rest(lake))
    table = lake.create_table(NAME, frames(0, 10))
    service = Service(lake, nodes=1, LAKEPIN_HOLD_SECONDS="3600")
    service.index(table, *FRAME_INDEX)
    commits(lake, "on")
    first = table.refresh().metadata.current_snapshot_id
    assert pins(table) == {first}
    table.overwrite(frames(10, 10))
    service.catch_up(table)
    await_record(lake, table)
    stop(service.indexers[0])
    guarded = table.metadata.current_snapshot_id
    writer.append(table, frames(20, 10))
    before, file = our_tags(table), table.metadata_location

    assert "--remove-guard" in commits(lake, "off").stdout
    after = our_tags(table)
    assert table.metadata.metadata_log[-1].metadata_file == file and not has_properties(table)
    (gone,), new = before.keys() - after.keys(), after.keys() - before.keys()
    assert gone.startswith("lakepin-head-") and first in pins(table)
    assert [(after[it].snapshot_id, after[it].max_ref_age_ms) for it in new] == [
        (guarded, ENDLESS)
    ] * 2

    file = table.metadata_location
    service.start_indexer(0)
    service.restart_node(0)
    service.catch_up(table)
    commits(lake, "off")
    lake.lakepin("index", "alter", NAME, "--add-filter=video_uri", "--wait")
    assert table.refresh().metadata_location == file

    commits(lake, "off", "--remove-guard")
    assert not our_tags(table)

    # The command tags only the head. An indexer adds the overwritten snapshot that it holds.
    stop(service.indexers[0])
    commits(lake, "on")
    head = table.refresh().metadata.current_snapshot_id
    assert pins(table) == {head}
    service.start_indexer(0)
    eventually(lambda: pins(table) != {head})
    assert pins(table) == {head, first}


def test_a_tag_of_ours_that_is_released_after_off_stays_but_is_not_searched(lake):
    """B280."""
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    lake.lakepin("keep", NAME, "paper")
    commits(lake, "off")
    assert "its tag stays" in lake.lakepin("keep", NAME, "paper", "--release").stdout
    assert "no: " in lake.lakepin("keep", NAME, "--list").stdout
    eventually(lambda: outcome(service, table, snapshot={"ref": "paper"}) == "not_found")
    lake.lakepin("keep", NAME, "paper")
    eventually(lambda: outcome(service, table, snapshot={"ref": "paper"}) == "ok")


def test_a_running_indexer_puts_back_nothing_that_off_has_removed(lake):
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, 1, 0, **BRISK)
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    service.index(table, *FRAME_INDEX, "--commits")
    writer.append(table, frames(10, 10))
    commits(lake, "off")
    left = our_tags(table)
    table.overwrite(frames(20, 10))
    written = table.metadata_location
    service.catch_up(table)
    await_a_look(lake)
    assert our_tags(table) == left and table.metadata_location == written
    assert not has_properties(table)


def test_after_off_the_last_tags_stay_while_the_history_has_a_gap(lake):
    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--commits")
    commits(lake, "off")
    writer.append(table, frames(10, 10))
    head = writer.append(table, frames(20, 10))
    assert writer.expire(table)
    assert "gap" in commits(lake, "off", "--remove-guard", check=False).stderr
    assert pins(table) == {head} and writer.expire(table)
    lake.lakepin("index", "drop", NAME, "--remove-guard")
    assert not our_tags(table)


def test_after_off_no_record_revives_a_dropped_index(lake):
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, nodes=1)
    service.index(table, *FRAME_INDEX, "--commits")
    stop(service.indexers[0])
    commits(lake, "off")
    folder = index_folder(lake, table).parent.parent
    lake.lakepin("index", "drop", NAME)
    shutil.rmtree(folder)
    assert has_no_index(lake, table)


def test_off_names_the_steps_for_an_engine_where_the_catalog_refuses_it(lake):
    table, catalog = lake.create_table(NAME, frames(0, 10)), ReadOnly(lake.catalog)
    refusal, catalog.refusal = catalog.refusal, None
    with catalog.serving() as lake.environment["LAKEPIN_CATALOG"]:
        lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--commits")
        catalog.refusal = refusal
        assert "two tags of your own" in commits(lake, "off", check=False).stderr
        assert "on` or `off" in lake.lakepin("index", "drop", NAME, check=False).stderr
        for name in our_tags(table):
            table.manage_snapshots().remove_tag(name).commit()
        ours = [key for key in table.properties if key.startswith("lakepin")]
        table.transaction().remove_properties(*ours).commit_transaction()
        commits(lake, "off")
        lake.lakepin("index", "drop", NAME)


@pytest.mark.parametrize("version", [None, "1.4.2", "1.9.2"])
def test_an_old_trino_suspends_the_consent_until_the_operator_chooses_again(lake, version):
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, nodes=1, **BRISK)
    service.index(table, "--filter=frame_id", "--commits")
    library = {"iceberg-version": f"Apache Iceberg {version} (commit 1)"} if version else {}
    table.refresh().append(frames(10, 10), snapshot_properties=TRINO | library)
    trinos = table.metadata.current_snapshot_id
    service.catch_up(table)
    assert service.search(table, count=True, limit=0)["count"] == 20 and trinos not in pins(table)

    # It is remembered when the table has forgotten it.
    table.append(frames(20, 10))
    table.maintenance.expire_snapshots().by_id(trinos).commit()
    outlast_the_log(table)
    table.refresh().overwrite(frames(30, 10))
    written = table.metadata_location
    service.catch_up(table)
    assert "Trino" in finding(lake, "commits")["finding"]
    assert "Trino" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    for verb, *flags in [["alter", "--text=notes"], ["drop"]]:
        assert "on` or `off" in lake.lakepin("index", verb, NAME, *flags, check=False).stderr
    lake.lakepin("index", "bind", NAME)
    assert table.refresh().metadata_location == written

    commits(lake, "on" if version else "off")
    lake.lakepin("index", "alter", NAME, "--text=notes", "--wait")
    head = writer.append(table, frames(40, 10))
    service.catch_up(table)
    assert (head in pins(table)) == bool(version)


@pytest.mark.parametrize(
    ("library", "is_safe"),
    [("1.5.2 (commit 1)", False), ("unspecified (commit 7dbafb4)", False), ("Go 0.4.0", True)],
)
def test_any_engine_that_names_an_old_java_library_suspends_it(lake, library, is_safe):
    """L615."""
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, nodes=1, **BRISK)
    service.index(table, "--filter=frame_id", "--commits")
    summary = {"engine-name": "spark", "iceberg-version": f"Apache Iceberg {library}"}
    table.refresh().append(frames(10, 10), snapshot_properties=summary)
    service.catch_up(table)
    assert (table.metadata.current_snapshot_id in pins(table)) == is_safe


def test_neither_an_earlier_snapshot_nor_a_new_trino_suspends_it(lake):
    table, service = lake.create_table(NAME, frames(0, 0)), Service(lake, nodes=1)
    table.append(frames(0, 10), snapshot_properties=TRINO)
    created = lake.lakepin("index", "create", NAME, "--filter=frame_id", "--commits", "--wait")
    assert "as one that wrote it did" in created.stdout
    library = {"iceberg-version": "Apache Iceberg 1.10.0 (commit 1)"}
    table.refresh().append(frames(10, 10), snapshot_properties=TRINO | library)
    service.catch_up(table)
    assert table.metadata.current_snapshot_id in pins(table)


def test_the_consent_does_not_hold_in_a_clone_whose_old_trino_does_not_end_it(lake):
    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id", "--commits")
    uri = copy_catalog(lake, "catalog", "clone")
    clone = catalog_at(lake, uri).load_table(NAME)
    with Service(lake, nodes=1, LAKEPIN_CATALOG=uri) as in_the_clone:
        for summary in {}, TRINO:
            clone.append(frames(10, 10), snapshot_properties=summary)
            written = clone.metadata_location
            in_the_clone.catch_up(clone)
            assert clone.metadata_location == written
    assert "index bind" in commits(lake, "off", f"--catalog={uri}", check=False).stderr
    assert index_status(lake, table)["commits"]


def test_an_old_trino_in_a_copy_with_its_own_index_suspends_only_that_consent(lake):
    """B184. The two indexes share a registry."""
    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id", "--commits")
    copy = lake.catalog.register_table("robots.copy", table.refresh().metadata_location)
    with Service(lake, nodes=1) as service:
        service.index(copy, "--filter=frame_id", "--commits")
        assert index_status(lake, copy)["commits"]
        copy.refresh().append(frames(10, 10), snapshot_properties=TRINO)
        service.catch_up(copy)
        head = writer.append(table.refresh(), frames(10, 10))
        service.catch_up(table)
        assert head in pins(table)
    assert not index_status(lake, copy)["commits"] and index_status(lake, table)["commits"]
    lake.lakepin("index", "bind", NAME)
    assert index_status(lake, table)["commits"]
    lake.lakepin("index", "drop", NAME)
    lake.lakepin("index", "create", NAME, "--text=notes", "--commits")
    assert index_status(lake, table)["commits"] and not index_status(lake, copy)["commits"]


def test_it_holds_at_a_second_address_once_that_is_bound(lake):
    lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id", "--commits")
    lake.environment["LAKEPIN_CATALOG"] = second_address(lake)
    assert not index_status(lake, NAME)["commits"]
    lake.lakepin("index", "bind", NAME, "--add")
    assert index_status(lake, NAME)["commits"]


def test_a_lost_state_costs_no_rebuild_without_commits(lake):
    table = lake.create_table(NAME, frames(0, 100))
    with Service(lake, nodes=1, **BRISK) as service:
        service.index(table, *FRAME_INDEX)
        head = writer.append(table, frames(100, 100))
        folder = index_folder(lake, table)
        copy = folder / "state-copy.json"
        eventually(
            lambda: (
                copy.exists()
                and json.loads(copy.read_text())["state"]["current"]["snapshot_id"]
                in (head, str(head))
            )
        )
    (folder / "state.json").unlink()
    with nothing_rebuilt(lake):
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
        service.catch_up(table)
        eventually((folder / "state.json").exists)
        assert service.search(table, count=True, limit=0)["count"] == 200


def test_doctor_tells_from_the_tables_history_whether_expiry_leaves_queries_time(lake):
    def age_the_history(minutes):
        with table.io.new_input(table.refresh().metadata_location).open() as file:
            metadata = json.loads(file.read())
        for entry in metadata["snapshot-log"]:
            entry["timestamp-ms"] -= minutes * 60_000
        with table.io.new_output(table.metadata_location).create(overwrite=True) as file:
            file.write(json.dumps(metadata).encode())

    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    table.overwrite(frames(10, 10))
    assert "expired no former head" in finding(lake, "expiry")["finding"]
    age_the_history(6)
    assert writer.expire(table)
    assert "need no tags" in finding(lake, "expiry")["finding"]
    table.overwrite(frames(20, 10))
    assert writer.expire(table)
    found = finding(lake, "expiry")
    assert found["level"] == "warning" and f"commits {NAME} on" in found["remedy"]
    commits(lake, "on")
    assert not finding(lake, "expiry")
