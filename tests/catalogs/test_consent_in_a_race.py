"""L300: a commit is judged by the very state of the table that it changes."""

import pytest
from changes import writer
from changes.catalogs import NAME, point_at, stop
from harness import Service, eventually, frames
from harness.rest import RestCatalog
from sqlalchemy import text

OLD_TRINO = {"trino_query_id": "20240101_000000_00001_abcde"}
OVERTAKE = """CREATE TRIGGER overtake BEFORE UPDATE ON iceberg_tables
    WHEN old.metadata_location = '{old}' AND new.metadata_location NOT IN ('{old}', '{new}')
    BEGIN UPDATE iceberg_tables SET metadata_location = '{new}'; SELECT RAISE(IGNORE); END"""


class Overtaken(RestCatalog):
    """A writer's commit lands just before the next one that it is sent."""

    first = None

    def answer(self, method, target, headers, body):
        if method == "POST" and self.first:
            point_at(*self.first)
            self.first = None
        return super().answer(method, target, headers, body)


@pytest.fixture(params=["sql", "rest"])
def overtaking(own_lake, request):
    """Makes an append that lands only once lakepin has planned a commit, and returns its file."""
    rest = Overtaken(own_lake.catalog)
    if request.param == "rest":
        own_lake.environment["LAKEPIN_CATALOG"] = own_lake.enter_context(rest.serving())

    def append(table, summary, expires=False):
        old = table.refresh().metadata_location
        table.append(frames(100, 10), snapshot_properties=summary)
        if expires:
            appended = table.metadata.current_snapshot_id
            table.append(frames(110, 10))
            table.maintenance.expire_snapshots().by_id(appended).commit()
        new = table.metadata_location
        point_at(table, old)
        if request.param == "rest":
            rest.first = own_lake.catalog.load_table(NAME), new
        else:
            with table.catalog.engine.begin() as sql:
                sql.execute(text(OVERTAKE.format(old=old, new=new)))
        return new

    return append


def idle_index(lake):
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    stop(service.indexers[0])
    return table, service


def test_an_indexer_does_not_commit_on_an_old_trinos_snapshot(own_lake, overtaking):
    table, service = idle_index(own_lake)
    writer.append(table.refresh(), frames(10, 10))
    waiting, trinos = table.metadata_location, overtaking(table, OLD_TRINO)
    service.start_indexer(0)
    # The first of these snapshots waits for the commit that the second overtakes.
    eventually(lambda: table.refresh().metadata_location != waiting)
    service.catch_up(table)
    assert service.search(table, count=True, limit=0)["count"] == 30
    assert table.refresh().metadata_location == trinos


def test_a_command_does_not_either_but_goes_on_after_another_writer(own_lake, overtaking):
    table, _ = idle_index(own_lake)
    overtaking(table, {})
    own_lake.lakepin("keep", NAME, "paper", "--unwitnessed")
    assert "paper" in table.refresh().refs() and len(table.snapshots()) == 2
    with table.catalog.engine.begin() as sql:
        sql.execute(text("DROP TRIGGER IF EXISTS overtake"))

    trinos = overtaking(table, OLD_TRINO)
    assert "Trino" in own_lake.lakepin("keep", NAME, "later", "--unwitnessed", check=False).stderr
    assert table.refresh().metadata_location == trinos


def test_nor_on_one_that_has_come_and_gone_since_it_was_planned(own_lake, overtaking):
    """L381."""
    table, _ = idle_index(own_lake)
    expired = overtaking(table, OLD_TRINO, expires=True)
    assert "Trino" in own_lake.lakepin("keep", NAME, "paper", "--unwitnessed", check=False).stderr
    assert table.refresh().metadata_location == expired
