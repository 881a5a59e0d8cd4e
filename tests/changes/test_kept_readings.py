"""A kept snapshot is read as it was, whatever later happens to its table and its index."""

import shutil
from contextlib import contextmanager

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, await_record, copy_catalog, stop
from changes.checks import ids, index_folder, index_objects, outcome, refusal
from harness import eventually, kept_tag, known_bug
from harness.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError
from pyiceberg.types import StringType

PAPER = {"ref": "paper"}


def rows(first):
    return pa.table({"id": [first, first + 1], "notes": ["two towels", "one towel"]})


def indexed(service):
    table = service.lake.create_table(NAME, rows(0))
    service.index(table, "--text=notes", "--filter=id")
    return table


def towels(service, table):
    """There are two with stemming, and one without."""
    request = {"text": {"query": "towels"}, "count": True, "snapshot": PAPER}
    eventually(lambda: outcome(service, table, **request) == "ok", timeout=90)
    return service.search(table, **request)["count"]


def commit(service, table, first):
    writer.append(table, rows(first))
    service.catch_up(table)


def lose_the_folder_after_many_commits(service, table):
    """The record lists only the latest versions."""
    for first in range(2, 26, 2):
        commit(service, table, first)
    await_record(service.lake, table)
    folder = index_folder(service.lake, table)
    stop(service.indexers[0])
    shutil.rmtree(folder)
    service.restart_node(0)
    service.start_indexer(0)


def test_a_tag_keeps_its_definition_when_the_whole_folder_is_lost(own_service):
    service = own_service(nodes=1, memory="0", disk="0")
    lake, table = service.lake, indexed(service)
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, table) == 2
    lose_the_folder_after_many_commits(service, table)
    assert towels(service, table) == 2


def test_a_kept_snapshot_from_before_the_index_outlasts_the_whole_folder(own_service):
    service = own_service(nodes=1, memory="0", disk="0")
    table = service.lake.create_table(NAME, rows(0))
    first = table.metadata.current_snapshot_id
    writer.append(table, rows(100))
    service.index(table, "--text=notes")
    table.refresh().manage_snapshots().set_current_snapshot(first).commit()
    service.catch_up(table)
    service.lake.lakepin("keep", NAME, "paper")
    lose_the_folder_after_many_commits(service, table)
    assert towels(service, table) == 1


@pytest.mark.parametrize("is_seen", [True, False], ids=["seen", "hidden by later commits"])
@pytest.mark.parametrize("backup", ["before the alter", "after the alter"])
def test_a_tag_that_a_restore_brings_back_has_its_definition(own_service, backup, is_seen):
    service = own_service(nodes=1)
    lake, table = service.lake, indexed(service)
    lake.lakepin("keep", NAME, "paper")
    await_record(lake, table)
    copy_catalog(lake, "catalog", "before the alter")
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    await_record(lake, table)
    copy_catalog(lake, "catalog", "after the alter")
    lake.lakepin("keep", NAME, "paper", "--release")
    commit(service, table, 2)
    eventually(lambda: "paper" not in (index_folder(lake, table) / "state.json").read_text())
    if not is_seen:
        stop(service.indexers[0])
    copy_catalog(lake, backup, "catalog")
    if not is_seen:
        short_log = {"write.metadata.previous-versions-max": "1"}
        table.refresh().transaction().set_properties(short_log).commit_transaction()
        for first in (4, 6, 8):
            writer.append(table, rows(first))
        service.start_indexer(0)
    service.restart_node(0)
    assert towels(service, table) == 1


class ClosedToIndexers(RestCatalog):
    def answer(self, method, target, headers, body):
        if method == "POST" and "indexer" in headers.get("Authorization", ""):
            raise ForbiddenError("not here")
        return super().answer(method, target, headers, body)


@pytest.fixture
def closed_service(own_lake, own_service):
    """A service whose commands may commit, and whose indexers may not."""
    with ClosedToIndexers(own_lake.catalog).serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        service = own_service(nodes=1, memory="0", disk="0")
        stop(service.indexers[0])
        service.start_indexer(0, LAKEPIN_CATALOG_TOKEN="indexer")
        yield service


@contextmanager
def stopped(service):
    stop(service.indexers[0])
    yield
    service.restart_node(0)
    service.start_indexer(0, LAKEPIN_CATALOG_TOKEN="indexer")


@pytest.mark.parametrize(
    "loss",
    [
        "no state",
        "an older state",
        "no folder",
        "an older folder",
        "no folder or seal",
        "an older folder and no seal",
        "no registry",
    ],
)
def test_a_tag_keeps_its_definition_where_indexers_cannot_record_it(closed_service, loss):
    service, lake, table = closed_service, closed_service.lake, indexed(closed_service)
    state = index_folder(lake, table) / "state.json"
    older = state.read_bytes()
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    if loss in ("no folder", "an older folder", "no registry"):
        lake.lakepin("keep", NAME, "paper")
    else:
        head = writer.append(table, pa.table({"id": [9], "notes": ["cup"]}))
        kept_tag(lake, table, "paper", head)
    commit(service, table, 2)
    assert towels(service, table) == 2
    with stopped(service):
        state.write_bytes(older) if loss.startswith("an older") else state.unlink()
        if loss.startswith("an older folder"):
            for newer in set(state.parent.glob("*.json")) - {state}:
                newer.unlink()
        if loss.startswith("no folder"):
            shutil.rmtree(state.parent)
        if loss == "no registry":
            shutil.rmtree(state.parents[2])
    commit(service, table, 4)
    assert towels(service, table) == 2


@pytest.mark.parametrize(
    "loss",
    [
        "no state",
        "no state or seal",
        "no folder",
        "no folder or seal",
    ],
)
def test_an_answer_can_be_repeated_where_indexers_cannot_record_it(closed_service, loss):
    service, lake, table = closed_service, closed_service.lake, indexed(closed_service)
    table.refresh().update_schema().add_column("label", StringType()).commit()
    service.catch_up(table)
    reading, head = service.search(table)["reading"], table.metadata.current_snapshot_id
    if loss.endswith("or seal"):
        kept_tag(lake, table, "paper", head)
    else:
        lake.lakepin("keep", NAME, "paper")
    for first in (2, 4):
        commit(service, table, first)
    folder = index_folder(lake, table)
    with stopped(service):
        is_whole = loss.startswith("no folder")
        shutil.rmtree(folder) if is_whole else (folder / "state.json").unlink()
    assert towels(service, table) == 1
    assert outcome(service, table, snapshot=PAPER, reading=reading) == "ok"


@pytest.mark.parametrize("change", ["add", "drop"])
def test_a_repair_keeps_the_later_schema_that_answers_were_read_with(own_service, change):
    service = own_service(nodes=1, memory="0", disk="0")
    lake, table = service.lake, indexed(service)
    with table.refresh().update_schema() as update:
        update.add_column("label", StringType()) if change == "add" else update.delete_column("id")
    service.catch_up(table)
    first = service.search(table, text={"query": "towel"})
    lake.lakepin("keep", NAME, "paper")
    lost = index_objects(index_folder(lake, table))
    table.refresh().append(rows(2).select(["notes"]))
    service.catch_up(table)
    for path in lost:
        path.unlink(missing_ok=True)
    service.restart_node(0)
    assert towels(service, table) == 1
    again = service.search(table, text={"query": "towel"}, snapshot=PAPER, reading=first["reading"])
    assert [hit["row"] for hit in again["hits"]] == [hit["row"] for hit in first["hits"]]
    assert outcome(service, table, filter="id = 1", snapshot=PAPER) == "ok"


def with_two_of_each(first):
    """`FIRSTS` find the first row by the first column of their kind, and else the second."""
    vectors = pa.array([[1, 0], [0, 1]], pa.list_(pa.float32()))
    columns = {"old": vectors, "new": vectors[::-1], "said": ["a", "b"], "meant": ["b", "a"]}
    return pa.table({"frame_id": [first, first + 1], **columns})


FIRSTS = ({"vector": {"values": [1, 0]}}, {"text": {"query": "a"}})


@pytest.mark.parametrize("is_mapped", [False, True], ids=["plain", "with a name mapping"])
def test_a_kept_snapshot_has_its_first_columns_after_they_are_dropped(
    lake, service, name, is_mapped
):
    table = lake.create_table(name, with_two_of_each(0))
    if is_mapped:
        mapping = {"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()}
        table.transaction().set_properties(mapping).commit_transaction()
    service.index(table, "--vector=old,new", "--text=said,meant")
    lake.lakepin("keep", name, "paper")
    with table.refresh().update_schema() as update:
        update.delete_column("old").delete_column("said").add_column("label", StringType())
    service.catch_up(table)
    for request in FIRSTS:
        assert "name one of" in refusal(service, table, **request).message
        assert ids(service.search(table, **request, limit=1, snapshot=PAPER)) == [0]


def rolled_back_past_a_drop(service):
    """A table whose head had no version when its columns were dropped, and a request for that."""
    lake, table = service.lake, service.lake.create_table(NAME, with_two_of_each(0))
    service.index(table, "--vector=old,new", "--text=said,meant")
    stop(service.indexers[0])
    skipped = writer.append(table, with_two_of_each(2))
    # The rollback is to come before this snapshot has a version.
    its_files = table.current_snapshot().manifest_list.rpartition("/")[2]
    table.update_schema().delete_column("old").delete_column("said").commit()
    table.append(with_two_of_each(4).drop_columns(["old", "said"]))
    lake.store("faults", [{"fault": "forbidden", "key": its_files, "client": "^indexer$"}])
    service.start_indexer(0)
    service.catch_up(table)
    stop(service.indexers[0])
    lake.store("faults", [])
    table.refresh().manage_snapshots().set_current_snapshot(skipped).commit()
    service.start_indexer(0)
    service.catch_up(table)
    return table, {"snapshot": {"exact": str(skipped)}, "limit": 2}


def test_a_head_that_a_rollback_brings_back_is_searched_by_its_dropped_column(own_service):
    table, exact = rolled_back_past_a_drop(service := own_service(nodes=1))
    with known_bug("B45", "400 bad_request: vector: `old` was dropped"):
        assert sorted(ids(service.search(table, **FIRSTS[0], **exact))) == [0, 2]


def test_a_version_that_lacks_its_first_column_is_not_searched_by_another(own_service):
    table, exact = rolled_back_past_a_drop(service := own_service(nodes=1))
    for request in FIRSTS:
        assert "was dropped" in refusal(service, table, **request, **exact).message
    table.append(with_two_of_each(6).drop_columns(["old", "said"]))
    for request in FIRSTS:
        eventually(lambda it=request: outcome(service, table, **it, **exact) == "ok")
        assert sorted(ids(service.search(table, **request, **exact))) == [0, 2]


def test_each_tag_can_be_read_with_the_schema_of_its_time(own_service):
    service = own_service(nodes=1, memory="0", disk="0")
    lake, table, answers = service.lake, indexed(service), {}
    for name in ("label", "site"):
        table.refresh().update_schema().add_column(name, StringType()).commit()
        service.catch_up(table)
        answers[name] = service.search(table, order_by="id")
        lake.lakepin("keep", NAME, name)
    lost = index_objects(index_folder(lake, table))
    commit(service, table, 2)

    def all_repeat():
        for name, first in answers.items():
            request = {"order_by": "id", "snapshot": {"ref": name}}
            eventually(lambda it=request: outcome(service, table, **it) == "ok", timeout=90)
            again = service.search(table, **request, reading=first["reading"])
            assert again["hits"] == first["hits"]

    all_repeat()
    for path in lost:
        path.unlink(missing_ok=True)
    service.restart_node(0)
    all_repeat()


def test_a_kept_head_keeps_its_dropped_column_when_any_one_object_is_lost(own_service):
    service = own_service(nodes=1, memory="0", disk="0")
    lake = service.lake
    table = lake.create_table(NAME, rows(0).append_column("title", pa.array(["a", "b"])))
    service.index(table, "--text=notes,title")
    lake.lakepin("keep", NAME, "paper")
    table.refresh().update_schema().delete_column("notes").commit()
    service.catch_up(table)
    in_title = {"column": "title", "query": "a"}
    for path in sorted(index_objects(index_folder(lake, table))):
        path.unlink(missing_ok=True)
        service.restart_node(0)
        eventually(lambda: outcome(service, table, text=in_title) == "ok", timeout=60)
        assert towels(service, table) == 1


@pytest.mark.parametrize("is_kept_late", [False, True], ids=["kept at once", "kept late"])
def test_an_answer_can_be_repeated_when_the_whole_folder_is_lost(own_service, is_kept_late):
    service = own_service(nodes=1, memory="0", disk="0")
    lake, table = service.lake, indexed(service)
    table.refresh().update_schema().add_column("label", StringType()).commit()
    service.catch_up(table)
    reading, head = service.search(table)["reading"], table.metadata.current_snapshot_id
    for first in range(100, 120, 2) if is_kept_late else []:
        commit(service, table, first)
    lake.lakepin("keep", NAME, "paper", f"--snapshot={head}")
    lose_the_folder_after_many_commits(service, table)
    assert towels(service, table) == 1
    assert outcome(service, table, snapshot=PAPER, reading=reading) == "ok"
