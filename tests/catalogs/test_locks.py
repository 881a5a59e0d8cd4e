"""No lock of lakepin's keeps the lake's writers waiting for long."""

import json
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Barrier, Event, Lock

import pytest
import sqlalchemy
from harness import FRAME_INDEX, LAKEPIN, Lake, Service, eventually, frames, known_bug
from harness.outside import postgres
from harness.processes import free_ports
from harness.relay import Cut, Relay
from hive_metastore.ttypes import LockState
from pyiceberg.catalog.sql import IcebergTables
from pyiceberg.serializers import FromInputFile

NAME = "robots.frames"


def test_a_hive_lock_is_given_up_once_the_metastore_is_back(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    back_at = []

    def cut_from_the_first_unlock(piece):
        if b"unlock" in piece and not back_at:
            back_at.append(time.monotonic() + 2)
        if back_at and time.monotonic() < back_at[0]:
            raise Cut

    with (relay := Relay(own_lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        relay.before, own_lake.environment["LAKEPIN_CATALOG"] = cut_from_the_first_unlock, uri
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    assert back_at and not metastore.locks


def test_a_hive_lock_is_given_up_while_the_store_stalls(own_lake, metastore):
    lake, has_lost = own_lake, Event()
    metastore.add(table := lake.create_table(NAME, frames(0, 10)))

    def win_the_race():
        metastore.before_lock = lambda: None
        table.append(frames(10, 10))
        metastore.add(table)
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "metadata.json$"}])
        has_lost.set()

    metastore.before_lock = win_the_race
    lake.start("create", [LAKEPIN, "index", "create", NAME, "--commits", *FRAME_INDEX])
    assert has_lost.wait(120)
    eventually(lambda: metastore.locks)
    # The store's own limit is 15 s.
    eventually(lambda: not metastore.locks, timeout=12)


def test_an_indexer_frees_the_hive_lock_of_one_that_was_killed(own_lake, metastore):
    metastore.add(table := own_lake.create_table(NAME, frames(0, 10)))
    Service(own_lake, nodes=1).index(table, *FRAME_INDEX)
    metastore.locks |= {-3: "lakepin-command-1", -2: "Iceberg-1", -1: "lakepin-indexer-1"}
    eventually(lambda: -1 not in metastore.locks, timeout=60)
    assert {-3, -2} <= set(metastore.locks)


@pytest.mark.parametrize("others", [{}, {-1: "Iceberg-1"}], ids=["holding", "waiting"])
def test_an_indexer_that_is_stopped_in_a_commit_leaves_no_hive_lock(own_lake, metastore, others):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    service = Service(own_lake, nodes=1, indexers=0)
    with slow_under_the_lock(own_lake) as (uri, is_locked):
        metastore.locks |= others
        service.start_indexer(0, LAKEPIN_CATALOG=uri)
        assert is_locked.wait(120)
        service.indexers[0].terminate()
        assert service.indexers[0].wait(60) == 0 and metastore.locks == others


@contextmanager
def slow_under_the_lock(lake, is_indexed=True):
    """A bound URI of the metastore, and an event for the first lock, from which on it is slow."""
    is_locked = Event()

    def slow_down(piece):
        if b"check_lock" in piece:
            is_locked.set()
        time.sleep(0.3 if is_locked.is_set() else 0)

    with (relay := Relay(lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        if is_indexed:
            lake.bind_address(NAME, uri)
        relay.before = slow_down
        yield uri, is_locked


def signal_a_commit(lake, number, start=("env", "--default-signal")):
    """The exit status of a command that gets this signal while it has asked for the lock."""
    with slow_under_the_lock(lake, is_indexed=False) as (uri, is_locked):
        create = [*start, LAKEPIN, "index", "create", NAME, "--commits", *FRAME_INDEX]
        command = lake.start("create", create, LAKEPIN_CATALOG=uri)
        assert is_locked.wait(120)
        command.send_signal(number)
        return command.wait(60)


@pytest.mark.parametrize(
    ("number", "others"),
    [
        (signal.SIGINT, {}),
        (signal.SIGTERM, {-1: "Iceberg-1"}),
        (signal.SIGHUP, {}),
    ],
)
def test_a_command_that_is_ended_in_a_commit_leaves_no_hive_lock(
    own_lake, metastore, number, others
):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    metastore.locks |= others
    assert signal_a_commit(own_lake, number) == -number
    assert metastore.locks == others


@pytest.mark.parametrize("is_indexed", [False, True], ids=["create", "keep"])
def test_an_indexer_frees_the_hive_lock_of_a_command_that_was_killed(
    own_lake, metastore, is_indexed
):
    """H7."""
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    Service(own_lake, nodes=0)
    arguments = ["index", "create", NAME, "--commits", *FRAME_INDEX]
    if is_indexed:
        own_lake.lakepin(*arguments, "--wait")
        arguments = ["keep", NAME, "paper"]
    with slow_under_the_lock(own_lake, is_indexed) as (uri, is_locked):
        command = own_lake.start("command", [LAKEPIN, *arguments], LAKEPIN_CATALOG=uri)
        assert is_locked.wait(120)
        command.kill()
    (left,) = [lock for lock, agent in list(metastore.locks.items()) if "command" in agent]
    eventually(lambda: left not in metastore.locks, timeout=45)


def test_a_killed_command_leaves_no_hive_lock_while_no_indexer_runs(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    assert signal_a_commit(own_lake, signal.SIGKILL) == -signal.SIGKILL
    with known_bug("H7", "^AssertionError"):
        assert not metastore.locks


def start_creating(lake, uri):
    """`index create` through the catalog at `uri`, with no signal ignored."""
    create = [LAKEPIN, "index", "create", NAME, "--commits", *FRAME_INDEX]
    return lake.start("create", ["env", "--default-signal", *create], LAKEPIN_CATALOG=uri)


def test_a_second_hangup_does_not_make_a_command_leave_its_hive_lock(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))

    def hang_up_at_each_call_under_the_lock(_piece):
        if metastore.locks:
            command.send_signal(signal.SIGHUP)
            time.sleep(0.3)

    with (relay := Relay(own_lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        relay.before = hang_up_at_each_call_under_the_lock
        command = start_creating(own_lake, uri)
        assert command.wait(120) == -signal.SIGHUP and not metastore.locks


def test_a_command_on_hive_still_ignores_a_hangup_under_nohup(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    assert signal_a_commit(own_lake, signal.SIGHUP, start=["nohup"]) == 0


def test_the_hive_lock_of_a_killed_planner_is_freed_within_20_seconds(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    service = Service(own_lake, nodes=0, indexers=0)
    with slow_under_the_lock(own_lake) as (uri, is_locked):
        service.start_indexer(0, LAKEPIN_CATALOG=uri)
        assert is_locked.wait(120)
        service.indexers[0].kill()
    (left,) = metastore.locks
    service.start_indexer(1)
    eventually(lambda: left not in metastore.locks, timeout=20)


def lands_under_its_lock(lake, metastore, check_s, swap_s):
    """Whether an indexer keeps its lock through a slow check and swap, while another looks on."""
    metastore.add(lake.create_table(NAME, frames(0, 10)))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    checks, verdicts, is_swapping, answer = Counter(), [], Event(), metastore.check_lock
    slowed = []

    def answer_late(request):
        reply = answer(request)
        checks[request.lockid] += reply.state == LockState.ACQUIRED or not checks[request.lockid]
        # The request for the lock and the wait for it come first.
        if checks[request.lockid] == 3:
            slowed.append(request.lockid)
            time.sleep(check_s)
        return reply

    def slow_down(piece):
        if b"alter_table" in piece and b"no such file" not in piece and not is_swapping.is_set():
            is_swapping.set()
            time.sleep(swap_s)
            verdicts.append(slowed[0] in metastore.locks)

    with (relay := Relay(lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        lake.bind_address(NAME, uri)
        metastore.check_lock = answer_late
        relay.before = slow_down
        service = Service(lake, nodes=0, indexers=0)
        service.start_indexer(0, LAKEPIN_CATALOG=uri)
        eventually(lambda: slowed, timeout=120)
        service.start_indexer(1)
        eventually(lambda: verdicts, timeout=120)
    return verdicts[0]


def test_a_live_indexer_keeps_its_hive_lock_through_slow_calls(own_lake, metastore):
    assert lands_under_its_lock(own_lake, metastore, check_s=8, swap_s=8)


def refs_in_hive(metastore, table):
    return FromInputFile.table_metadata(table.io.new_input(metastore.pointer("frames"))).refs


def give_the_next_swaps_lock_to_a_writer(metastore):
    """Has that swap land under a writer's lock. Returns an event for it, and the writer's swap."""
    swap, has_landed, seen = metastore.alter_table_with_environment_context, Event(), []

    def swap_late(database, name, entry, context):
        is_real = context.properties["expected_parameter_value"] == metastore.pointer(name)
        if is_real and not seen:
            seen.append(metastore.tables[name])
            ours = min(metastore.locks)
            metastore.locks[-1] = "Iceberg-1"
            del metastore.locks[ours]
            metastore.after_swap = has_landed.set
        swap(database, name, entry, context)

    def overwrite():
        metastore.tables["frames"] = seen[0]
        del metastore.locks[-1]

    metastore.alter_table_with_environment_context = swap_late
    return has_landed, overwrite


def test_no_version_rests_on_tags_that_a_writer_can_still_overwrite(own_lake, metastore):
    """B79."""
    metastore.add(table := own_lake.create_table(NAME, frames(0, 10)))
    with Service(own_lake, nodes=0):
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
    metastore.locks.clear()
    own_lake.catalog.drop_table(NAME)
    table = own_lake.catalog.register_table(NAME, metastore.pointer("frames"))
    table.append(frames(10, 10))
    metastore.add(table)
    head = table.metadata.current_snapshot_id

    def is_served():
        status = json.loads(own_lake.lakepin("index", "status", NAME, "--json").stdout)
        return status["indexed_snapshot"] == str(head)

    has_landed, overwrite = give_the_next_swaps_lock_to_a_writer(metastore)
    Service(own_lake, nodes=0)
    assert has_landed.wait(120)
    asked = metastore.locks_asked_for
    eventually(lambda: is_served() or metastore.locks_asked_for > asked + 1, timeout=120)
    assert not is_served()
    overwrite()
    eventually(is_served, timeout=120)
    refs = refs_in_hive(metastore, table).items()
    assert head in {ref.snapshot_id for name, ref in refs if name.startswith("lakepin-")}


def test_keep_confirms_no_tag_that_a_writer_can_still_overwrite(own_lake, metastore):
    """B79."""
    metastore.add(table := own_lake.create_table(NAME, frames(0, 10)))
    with Service(own_lake, nodes=0):
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
    metastore.locks.clear()
    has_landed, overwrite = give_the_next_swaps_lock_to_a_writer(metastore)
    command = own_lake.start("keep", [LAKEPIN, "keep", NAME, "paper"])
    assert has_landed.wait(120)
    eventually(lambda: command.poll() is not None or len(metastore.locks) > 1)
    overwrite()
    assert command.wait(120) == 0 and "paper" in refs_in_hive(metastore, table)


def test_a_cluster_that_stops_lets_its_indexer_give_up_a_hive_lock(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    back_at = []

    def stop_in_an_outage_of_ten_seconds(piece):
        if b"unlock" in piece and not back_at:
            back_at.append(time.monotonic() + 10)
            cluster.terminate()
        if back_at and time.monotonic() < back_at[0]:
            raise Cut

    with (relay := Relay(own_lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        own_lake.bind_address(NAME, uri)
        relay.before = stop_in_an_outage_of_ten_seconds
        flags = ["--nodes=0", f"--listen=127.0.0.1:{free_ports()}", f"--dir={own_lake.folder}/run"]
        cluster = own_lake.start("cluster", [LAKEPIN, "cluster", *flags], LAKEPIN_CATALOG=uri)
        assert cluster.wait(120) == 0 and not metastore.locks


def test_an_indexer_that_is_paused_under_sqlites_lock_stops_no_writer(own_lake):
    lake, tries, is_paused = own_lake, [], Event()
    table, other = (lake.create_table(name, frames(0, 10)) for name in (NAME, "robots.other"))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX)

    def pause_at_the_second_try(piece):
        if piece.startswith(b"PUT") and b".metadata.json" in piece.partition(b"\r")[0]:
            tries.append(piece)
            if len(tries) == 1:
                table.refresh().append(frames(10, 10))
            elif len(tries) == 2:
                service.indexers[0].send_signal(signal.SIGSTOP)
                is_paused.set()

    with (relay := Relay(lake.endpoint)).serving() as endpoint:
        relay.before = pause_at_the_second_try
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ENDPOINT_URL=endpoint)
        assert is_paused.wait(120)

        def has_appended():
            try:
                other.refresh().append(frames(10, 10))
            except sqlalchemy.exc.OperationalError:
                return False
            return True

        eventually(has_appended, timeout=20)
        service.indexers[0].send_signal(signal.SIGCONT)
        service.catch_up(table)


def test_statements_that_wait_for_a_lock_do_not_pile_up_in_postgres(tmp_path):
    waiting = sqlalchemy.text("SELECT count(*) FROM pg_locks WHERE NOT granted")
    with (
        postgres() as uri,
        Lake(tmp_path, catalog_uri=uri, commits=True) as lake,
        ThreadPoolExecutor() as pool,
    ):
        lake.create_table(NAME, frames(0, 10))
        with lake.catalog.engine.begin() as migration:
            migration.execute(sqlalchemy.text("LOCK TABLE iceberg_tables"))
            command = pool.submit(lake.lakepin, "index", "status", NAME, check=False)
            eventually(lambda: migration.scalar(waiting))
            assert command.result().returncode != 0
            eventually(lambda: not migration.scalar(waiting), timeout=15)


def test_two_first_writers_can_set_up_a_postgres_catalog_at_once(tmp_path):
    waiting = sqlalchemy.text("SELECT count(*) FROM pg_locks WHERE NOT granted")
    write = ["sandbox", "write", NAME, "--location=s3://lake/robots/frames", "--rows=100"]
    with (
        postgres() as uri,
        Lake(tmp_path, catalog_uri=uri, commits=True) as lake,
        ThreadPoolExecutor() as pool,
    ):
        lake.catalog.destroy_tables()
        with lake.catalog.engine.begin() as first:
            IcebergTables.__table__.create(first)
            second = pool.submit(lake.lakepin, *write)
            eventually(lambda: first.scalar(waiting))
        second.result()
        assert lake.catalog.load_table(NAME).current_snapshot()


def test_a_node_watches_many_tables_on_one_connection(tmp_path):
    ours = sqlalchemy.text("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'node'")
    with postgres() as uri, Lake(tmp_path, catalog_uri=uri, commits=True) as lake:
        tables = [lake.create_table(f"robots.t{number}", frames(0, 10)) for number in range(6)]
        service = Service(lake, nodes=1, PGAPPNAME="indexer")
        node = Service(lake, nodes=1, indexers=0, PGAPPNAME="node")
        for table in tables:
            service.index(table, *FRAME_INDEX)
        for table in tables:
            node.catch_up(table)
            with lake.catalog.engine.begin() as database:
                # One may be closing at the end of its life.
                assert database.scalar(ours) <= 2


def test_sqlites_writers_get_in_between_our_turns_for_different_tables(own_lake):
    lake, names = own_lake, [f"robots.t{number}" for number in range(3)]
    other = lake.create_table("robots.other", frames(0, 10))
    tables = {name: lake.create_table(name, frames(0, 10)) for name in names}
    tries, all_are_staging, is_locked = Counter(), Barrier(len(names)), Event()

    def lose_a_race_and_then_take_long(piece):
        line = piece.partition(b"\r")[0].decode(errors="replace")
        if found := re.match(r"PUT .*/(t\d)/metadata/.*metadata.json", line):
            tries[name := f"robots.{found[1]}"] += 1
            if tries[name] == 1:
                tables[name].append(frames(10, 10))
                all_are_staging.wait(60)
            elif tries[name] == 2:
                is_locked.set()
                time.sleep(2.5)

    with (relay := Relay(lake.endpoint)).serving() as endpoint, ThreadPoolExecutor() as pool:
        relay.before = lose_a_race_and_then_take_long
        lake.environment["AWS_ENDPOINT_URL"] = endpoint
        commands = [pool.submit(lake.lakepin, "index", "create", it, *FRAME_INDEX) for it in names]
        assert is_locked.wait(120)
        # It fails after waiting for 5 s, which is less than the three turns take.
        while not all(command.done() for command in commands):
            other.transaction().set_properties(at=str(time.time())).commit_transaction()
        assert all(command.result() for command in commands)


def test_the_two_signals_of_gnu_timeout_leave_no_hive_lock(own_lake, metastore):
    """It signals its child, and at once its whole group."""
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    sent, turn = [], Lock()

    def expire_under_the_lock(_piece):
        # No request passes meanwhile. Signals can merge, so there are more if the command lives on.
        with turn:
            while metastore.locks and len(sent) < 50 and command.poll() is None:
                sent.append(command.terminate())
                time.sleep(0.05)

    with (relay := Relay(own_lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        relay.before = expire_under_the_lock
        command = start_creating(own_lake, uri)
        assert command.wait(120) == -signal.SIGTERM and not metastore.locks
