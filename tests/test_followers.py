"""A follower gives each new match once, in both clients."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest
from changes import writer
from harness import FRAME_INDEX, LAKEPIN, Refused, Service, eventually, frames
from harness.encoders import StandIn
from harness.relay import Cut, Relay
from pyiceberg.types import StringType
from test_since import head_of, since

import lakepin

CONSENTS = True


def rows_of(ids, at=datetime(2020, 1, 1, tzinfo=UTC)):
    times = pa.array([at] * len(ids), pa.timestamp("us", "UTC"))
    return pa.table({"frame_id": pa.array(ids, pa.int64()), "at": times})


def indexed(lake, service, name, ids):
    table = lake.create_table(name, rows_of(ids))
    service.index(table, "--filter=frame_id,at")
    return table


@contextmanager
def following(lake, url, name, path, *flags):
    """Gives a function that waits for so many lines."""
    command = [LAKEPIN, "search", name, f"--url={url}", "--follow", "--since-key=frame_id", *flags]
    with (
        path.open("w") as output,
        subprocess.Popen(command, stdout=output, env=lake.environment) as follower,
    ):

        def lines(count):
            eventually(lambda: path.read_text().count("\n") >= count or follower.poll())
            return path.read_text().splitlines()

        try:
            yield lines
        finally:
            follower.terminate()


def in_python_until(url, name, last, **query):
    """The ids of all pages up to the one that has the `last`."""
    with lakepin.Client(url, client=f"{name}-python") as client:
        pages = client.table(name).follow(since_key="frame_id", every_s=0.1, **query)
        ids = []
        while last not in ids:
            ids += [row["frame_id"] for row in next(pages).to_list()]
        return ids


def answered(service, client):
    listed = service.http.get(f"{service.urls[0]}/v1/queries").json()["clients"]
    return sum(it["queries"] - it["failed"] for it in listed if client in it["client"])


def ids_in(lines):
    return [json.loads(line)["row"]["frame_id"] for line in lines]


def test_rows_come_to_match_with_time(lake, service, tmp_path):
    """W602."""
    name, url = "followed.aging", service.urls[0]
    table, sql = indexed(lake, service, name, [0]), "at < now()"
    flags = [
        f"--since={head_of(table)}",
        f"--filter={sql}",
        "--format=jsonl",
        f"--client={name}-cli",
    ]
    with (
        ThreadPoolExecutor() as threads,
        following(lake, url, name, tmp_path / "rows", *flags) as lines,
    ):
        in_python = threads.submit(in_python_until, url, name, 3, since=head_of(table), filter=sql)
        due = datetime.now(UTC) + timedelta(seconds=10)
        writer.append(table, rows_of([1], due))
        eventually(lambda: datetime.now(UTC) > due)
        writer.append(table, rows_of([2]))
        # So that it ends even if it has missed a row.
        lines(1)
        writer.append(table, rows_of([3]))
        # The rows of one round come in the order of their files, whose names are random.
        assert sorted(in_python.result()) == sorted(ids_in(lines(3))) == [1, 2, 3]


def test_a_table_is_followed_from_before_its_first_commit(lake, service, tmp_path):
    """B651."""
    name, url = "followed.empty", service.urls[0]
    table = indexed(lake, service, name, [])
    assert table.current_snapshot() is None
    flags = ["--since=main", "--format=jsonl", f"--client={name}-cli"]
    with (
        ThreadPoolExecutor() as threads,
        following(lake, url, name, tmp_path / "rows", *flags) as lines,
    ):
        in_python = threads.submit(in_python_until, url, name, 2, since={"ref": "main"})
        eventually(lambda: all(answered(service, f"{name}-{it}") for it in ["cli", "python"]))
        writer.append(table, rows_of([1]))
        lines(1)
        writer.append(table, rows_of([2]))
        assert (in_python.result(), ids_in(lines(2))) == ([1, 2], [1, 2])


def test_followers_bring_their_own_time(lake, service, tmp_path):
    """W921."""
    name, sent = "followed.timed", []
    table = indexed(lake, service, name, [0])
    flags = [f"--since={head_of(table)}", "--filter=at < now()", "--format=jsonl"]
    earlier = head_of(table)
    writer.append(table, rows_of([1]))
    relay = Relay(service.urls[0])
    relay.before = sent.append
    with relay.serving() as url:
        assert in_python_until(url, name, 1, since=earlier, filter="at < now()") == [1]
        assert b'"now"' in b"".join(sent)
        sent.clear()
        with following(lake, url, name, tmp_path / "rows", *flags) as lines:
            lines(1)
        # The first round has no `since.now`.
        assert b'"now"' in next(it for it in sent if b'"filter"' in it)


def test_a_csv_keeps_its_columns(lake, service, tmp_path):
    """B651."""
    table = indexed(lake, service, "followed.csv", [0])
    flags = [f"--since={head_of(table)}", "--format=csv"]
    with following(lake, service.urls[0], "followed.csv", tmp_path / "rows", *flags) as lines:
        lines(1)
        table.update_schema().add_column("_score", StringType()).move_first("_score").commit()
        writer.append(table, rows_of([1]).add_column(0, "_score", pa.array(["ann"])))
        header, *rows = lines(2)
        assert [it.split(",")[0] for it in [header, *rows]] == ['"frame_id"', "1"]
        assert rows[0].count(",") == header.count(",") and "ann" not in rows[0]


def test_the_command_outlasts_a_restart_of_its_node(lake, service, tmp_path):
    """B651."""
    table, relay = indexed(lake, service, "followed.cut", [0]), Relay(service.urls[0])
    flags, cuts = [f"--since={head_of(table)}", "--format=jsonl"], iter(range(5))

    def cut(_):
        if next(cuts, None) is not None:
            raise Cut

    with (
        relay.serving() as url,
        following(lake, url, "followed.cut", tmp_path / "rows", *flags) as lines,
    ):
        writer.append(table, rows_of([1]))
        lines(1)
        relay.before = cut
        writer.append(table, rows_of([2]))
        assert ids_in(lines(2)) == [1, 2]


@pytest.mark.parametrize("commits", [False, True])
def test_a_round_outlasts_an_expiry(lake, service, commits, monkeypatch):
    """B651. Later commits move the expired snapshot's version out of the state file."""
    monkeypatch.setattr(lake, "commits", commits)
    table = indexed(lake, service, f"followed.expired_{commits:d}", [0])
    writer.append(table, rows_of([1]))
    service.catch_up(table)
    last = service.search(table, since=since(head_of(table)))["snapshot"]["id"]
    writer.append(table, rows_of([2]))
    service.catch_up(table)
    writer.expire(table, int(last))
    eventually(lambda: is_expired(service, table, last))
    for id in range(3, 14):
        answer = service.search(table, since=since(last), count=True)
        assert (answer["since"]["id"], answer["count"]) == (last, id - 2)
        writer.append(table, rows_of([id]))
        service.catch_up(table)


def is_expired(service, table, snapshot):
    try:
        return not service.search(table, 0, snapshot={"exact": snapshot})
    except Refused:
        return True


def test_a_prompt_is_encoded_once_even_if_the_table_gains_a_column(lake, service, tmp_path):
    """B754."""
    name, flags = "followed.prompted", ["--prompt=a cup", "--max-distance=2", "--format=jsonl"]
    table = lake.create_table(name, frames(0, 300))
    first = table.current_snapshot().snapshot_id
    with (
        StandIn() as encoder,
        Service(
            lake, nodes=1, indexers=0, LAKEPIN_ENCODER=f"{name}:embedding={encoder.url}"
        ) as own,
    ):
        own.index(table, *FRAME_INDEX)
        table.refresh().append(frames(300, 1))
        own.catch_up(table)
        handle = lakepin.Client(own.urls).table(name)
        pages = handle.follow(prompt="a cup", max_distance=2, since=first, since_key="frame_id")
        with following(
            lake, own.urls[0], name, tmp_path / "new", f"--since={first}", *flags
        ) as lines:
            assert ids_in(lines(1)) == next(pages).to_arrow()["frame_id"].to_pylist() == [300]
            encoder.reply, calls = lambda _: (400, {}), len(encoder.calls)
            table.refresh().update_schema().add_column("site", StringType()).commit()
            table.append(frames(301, 1).append_column("site", pa.array(["a"])))
            assert json.loads(lines(2)[1])["row"]["site"] == next(pages).to_list()[0]["site"] == "a"
            assert len(encoder.calls) == calls
