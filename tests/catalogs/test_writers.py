"""What lakepin commits does not fail the commits of a table's writers."""

from signal import SIGSTOP

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import stop
from changes.checks import ids, index_folder, outcome, pins
from harness import FRAME_INDEX, Service, eventually, frames, known_bug
from harness.clocks import start_indexer_ahead
from harness.job import behind_rest
from harness.rest import RestCatalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table.update import SetPropertiesUpdate

NAME = "robots.frames"
# To an indexer whose clock is so far ahead, every snapshot is old.
TWO_MINUTES = "2m"


def test_no_property_is_longer_than_a_metastore_can_hold(own_lake):
    columns = [f"größe_{number:03}" for number in range(300)]
    rows = pa.table({name: [1] for name in columns})
    table, service = own_lake.create_table(NAME, rows), Service(own_lake, nodes=1)
    service.index(table, "--filter", ",".join(columns[1:]))
    table.refresh().append(rows)
    own_lake.lakepin("index", "alter", NAME, "--add-filter", columns[0], "--wait")
    assert max(len(value.encode()) for value in table.refresh().properties.values()) <= 4000
    service.catch_up(table)
    by_new_column = {"filter": f'"{columns[0]}" = 1', "count": True}
    # A node may serve the old definition for some seconds after `--wait`.
    eventually(lambda: outcome(service, table, **by_new_column) == "ok")
    assert service.search(table, **by_new_column)["count"] == 2
    own_lake.lakepin("index", "drop", NAME)
    assert not any(key.startswith("lakepin") for key in table.refresh().properties)


def test_on_rest_a_pin_goes_only_when_no_staged_snapshot_can_be_a_minute_old(own_lake):
    """Java's servers refuse a snapshot that is a minute older than the last commit."""
    lake = own_lake
    idle, busy = (lake.create_table(name, frames(0, 10)) for name in (NAME, "robots.busy"))
    with behind_rest(lake):
        service = Service(lake, 1, 0, LAKEPIN_HOLD_SECONDS="2", LAKEPIN_COMMIT_GAP_MS="100")
        start_indexer_ahead(service, TWO_MINUTES)

        def pin_a_snapshot(table):
            superseded = table.refresh().metadata.current_snapshot_id
            table.overwrite(frames(10, 10))
            service.catch_up(table)
            return superseded

        def write_until_released(table, snapshot):
            eventually(lambda: table.refresh().append(frames(0, 1)) or snapshot not in pins(table))

        for table in idle, busy:
            service.index(table, *FRAME_INDEX)
        pinned = pin_a_snapshot(idle)
        # Two holds pass meanwhile.
        for _ in range(2):
            write_until_released(busy, pin_a_snapshot(busy))
        assert pinned in pins(idle)
        write_until_released(idle, pinned)


def idle_after_an_overwrite(lake, is_held=False):
    """A table, its first snapshot, and a service to whose indexer the table is idle."""
    table = lake.create_table(NAME, frames(0, 10))
    service = Service(lake, 0, 1, LAKEPIN_HOLD_SECONDS="130" if is_held else "1")
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
    older = table.metadata.current_snapshot_id
    table.refresh().overwrite(frames(10, 10))
    head = table.metadata.current_snapshot_id
    pinned = {head, older} if is_held else {head}
    eventually(lambda: pins(table) == pinned and f"lakepin.version.{head}" in table.properties)
    stop(service.indexers[0])
    service = Service(lake, 1, 0, memory="0", disk="0")
    start_indexer_ahead(service, TWO_MINUTES)
    return table, older, service


def await_reader(service, table, older):
    """Reads `older` until the planner has listed it for readers, and returns the last cursor."""
    state = index_folder(service.lake, table) / "state.json"

    def listed():
        pages = service.pages(table, snapshot={"exact": str(older)}, limit=5)
        next(pages)
        return '"is_prompt":false' in state.read_text() and pages

    return eventually(listed)


def test_on_rest_readers_get_no_commit_when_a_staged_snapshot_can_be_a_minute_old(own_lake):
    with behind_rest(own_lake):
        table, older, service = idle_after_an_overwrite(own_lake)
        before = table.refresh().metadata_location
        await_reader(service, table, older)
        assert table.refresh().metadata_location == before
        table.append(frames(20, 10))
        eventually(lambda: older in pins(table))


@pytest.mark.parametrize("is_held", [False, True], ids=["with no pin", "once its pin is too old"])
def test_a_cursor_outlasts_an_expiry_on_an_idle_rest_table(own_lake, is_held):
    with behind_rest(own_lake):
        table, older, service = idle_after_an_overwrite(own_lake, is_held)
        earlier = [name for name, ref in table.refs().items() if ref.snapshot_id == older]
        pages = await_reader(service, table, older)
        # Java's expiry removes the tags that are past their maximum age in the same commit.
        service.indexers[0].send_signal(SIGSTOP)
        for name in set(earlier) & set(table.refresh().refs()):
            table.manage_snapshots().remove_tag(name).commit()
        writer.expire(table)
        with known_bug("B3", "410 snapshot_expired"):
            assert len(ids(next(pages))) == 5


class Outraced(RestCatalog):
    """Its next commits lose their races with writers."""

    races = 0

    def answer(self, method, target, headers, body):
        if method == "POST" and self.races:
            self.races -= 1
            raise CommitFailedException("the table was changed meanwhile")
        return super().answer(method, target, headers, body)


def test_keep_repeats_a_commit_that_has_lost_a_race_on_rest(own_lake):
    table, catalog = own_lake.create_table(NAME, frames(0, 10)), Outraced(own_lake.catalog)
    with catalog.serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        with Service(own_lake, nodes=0):
            own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
        for flags, is_kept in [([], True), (["--release"], False)]:
            catalog.races = 3
            own_lake.lakepin("keep", NAME, "paper", *flags)
            assert ("paper" in table.refresh().refs(), catalog.races) == (is_kept, 0)


def test_our_properties_leave_the_metastores_entry(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    # As each commit of a writer's does.
    metastore.tables["frames"].parameters |= {"lakepin.version.1": "{}", "owner": "robots"}
    own_lake.lakepin("index", "drop", NAME)
    parameters = metastore.tables["frames"].parameters
    assert "owner" in parameters and not any(key.startswith("lakepin") for key in parameters)


def test_a_commit_that_meets_one_of_ours_fails_whole_and_can_be_run_again(own_lake):
    lake, write = own_lake, own_lake.catalog._write_metadata
    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX)

    def write_slowly(*arguments, **options):
        Service(lake, nodes=0)
        eventually(lambda: '"current":{' in table.refresh().properties["lakepin.head"])
        write(*arguments, **options)

    lake.catalog._write_metadata = write_slowly
    # The harness's own `commit_table` would retry.
    commit, update = type(lake.catalog).commit_table, SetPropertiesUpdate(updates={"owner": "us"})
    with pytest.raises(CommitFailedException):
        commit(lake.catalog, table, (), (update,))
    assert "owner" not in table.refresh().properties
    lake.catalog._write_metadata = write
    commit(lake.catalog, table, (), (update,))
    assert "owner" in table.refresh().properties


def test_on_rest_a_late_tag_is_set_although_a_staged_snapshot_can_be_a_minute_old(own_lake):
    with behind_rest(own_lake):
        table, _, service = idle_after_an_overwrite(own_lake)
        table.refresh().overwrite(frames(20, 10))
        service.catch_up(table)
        assert table.metadata.current_snapshot_id in pins(table)
