"""`clips` with `steps`, against a join of each step's rows in DuckDB."""

import json
import random
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Oracle, Refused
from harness.mining import mine
from harness.oracle import same
from pyiceberg.types import LongType

import lakepin

TABLE, NOON = "robots.sequences", datetime(2025, 3, 9, 12, tzinfo=UTC)
FILTERS = "--filter=frame_id,episode,site,event,force,tick,seen,day,seconds,metres"
# For each order, a reach in the request and in DuckDB.
WITHIN = {
    "tick": [(0, "0"), (2, "2"), (9, "9")],
    "seen": [("1s", "INTERVAL 1 SECOND"), ("2500ms", "INTERVAL 2500 MILLISECOND")],
    "day": [("3 days", "3")],
    "seconds": [(0.75, "0.75"), (3, "3")],
    "metres": [(0.3, "0.3"), ("1.25", "1.25")],
}
STEPS = [
    "event = 'slip'",
    "event = 'regrasp'",
    "event IS NULL",
    "event IN ('slip', 'drop')",
    "force > 1",
    "force < 0",
    "frame_id IN (SELECT frame_id FROM robots.sequences WHERE event = 'drop')",
]
SLIPS = {"by": ["episode"], "order": "seen", "steps": STEPS[:2], "within": "2500ms"}


def some_rows(first, count):
    """Each episode lies in every segment, and some of its rows tie."""
    rng, frames = random.Random(first), range(first, first + count)

    def maybe(values, kind=None):
        return pa.array([it if rng.random() > 0.04 else None for it in values], kind)

    ticks = [rng.randrange(-10, 40) for _ in frames]
    events = ["slip", "regrasp", "drop", "move"]
    columns = {
        "frame_id": frames,
        "episode": maybe((rng.randrange(-5, 45) for _ in frames), pa.int32()),
        "site": maybe(rng.choice(["berlin", "tokyo"]) for _ in frames),
        "event": maybe(rng.choices(events, [1, 3, 1, 6], k=count)),
        "force": maybe(rng.gauss() for _ in frames),
        "tick": maybe(ticks, pa.int32()),
        "seen": maybe(NOON + timedelta(milliseconds=500 * it) for it in ticks),
        "day": maybe((NOON + timedelta(it)).date() for it in ticks),
        "seconds": maybe((it / 4 for it in ticks), pa.float32()),
        "metres": maybe((Decimal(it) / 10 for it in ticks), pa.decimal128(9, 1)),
        "notes": rng.choices(["cup", "cup lid", "lid"], k=count),
    }
    return pa.table(columns)


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table(TABLE, some_rows(0, 1500))
    service.index(table, FILTERS, "--text=notes", "--max-segment-rows=50")
    table.append(some_rows(1500, 400))
    table.delete("frame_id >= 300 and frame_id < 420")
    table.update_schema().update_column("tick", LongType()).commit()
    table.append(some_rows(1900, 100).cast(table.schema().as_arrow()))
    service.catch_up(table)
    return table


@pytest.fixture(scope="module")
def oracle(table):
    return Oracle.of(table)


def clips_of(oracle, request):
    """Each clip's first frame, start and end."""
    by, order, steps, within = (request["clips"][it] for it in ["by", "order", "steps", "within"])
    reach, group = dict(WITHIN[order])[within], ", ".join(by)
    shared = request.get("filter", "TRUE") + " AND notes LIKE '%cup%'" * ("text" in request)

    def rows(at):
        step = steps[at].replace(TABLE, "rows")
        return f"(FROM rows WHERE {step} AND {shared}) s{at}"

    joins = (
        f"JOIN {rows(at)} ON s{at}.{order} > s{at - 1}.{order} "
        f"AND s{at}.{order} <= s0.{order} + {reach} "
        + "".join(f"AND s{at}.{name} = s0.{name} " for name in by)
        for at in range(1, len(steps))
    )
    query = f"""
        SELECT frame_id, start, "end" FROM (
            SELECT s0.*, s0.{order} AS start, s{len(steps) - 1}.{order} AS "end"
            FROM {rows(0)} {" ".join(joins)}
        )
        QUALIFY row_number() OVER (PARTITION BY {group} ORDER BY "end", start DESC, _row) = 1
        ORDER BY {group}
    """
    return [tuple(it.values()) for it in oracle.sql.sql(query).to_arrow_table().to_pylist()]


def in_arrow(rows):
    return [(it["frame_id"], it["_clip"]["start"], it["_clip"]["end"]) for it in rows.to_pylist()]


def test_random_sequences_equal_a_join_on_every_page(service, table, oracle):
    rng, frames, telling = random.Random(1), lakepin.Client(service.urls).table(TABLE), 0
    for _ in range(50):
        order = rng.choice(list(WITHIN))
        clips = {"by": rng.choice([["episode"], ["site", "episode"]]), "order": order}
        clips |= {"steps": rng.choices(STEPS, k=rng.choice([2, 2, 3, 4]))}
        clips |= {"within": rng.choice(WITHIN[order])[0]}
        request = {"clips": clips} | rng.choice([{}, {}, {"filter": "frame_id % 7 > 0"}])
        request |= rng.choice([{}, {}, {"text": {"query": "cup"}}])
        expected, counts = clips_of(oracle, request), rng.random() < 0.5
        pages = list(service.pages(table, **request, count=counts, limit=rng.choice([9, 100])))
        assert {page.get("count") for page in pages} == {len(expected) if counts else None}
        hits = [hit for page in pages for hit in page["hits"]]
        assert [hit["row"]["frame_id"] for hit in hits] == [it[0] for it in expected], request
        for hit, (_, start, end) in zip(hits, expected, strict=True):
            assert same(hit["clip"], {"start": start, "end": end}) and hit["score"] is None
        text = request.pop("text", {}).get("query")
        assert in_arrow(frames.search(**request, text=text, limit=500).to_arrow()) == expected
        telling += 0 < len(expected) < 50
    assert telling > 20


def test_exports_batches_and_the_command_give_the_same_clips(lake, service, oracle, tmp_path):
    frames = lakepin.Client(service.urls).table(TABLE)
    expected = clips_of(oracle, {"clips": SLIPS})
    clips = SLIPS | {"within": timedelta(seconds=2.5)}
    for result in frames.batch([{"clips": clips, "limit": 7}] * 2, all_pages=True):
        assert in_arrow(result.to_arrow()) == expected != []
    frames.export(tmp_path / "python.parquet", clips=clips)
    frames.repeat(tmp_path / "python.parquet", tmp_path / "python again.parquet")
    search = ["search", TABLE, f"--url={service.urls[0]}"]
    flags = ["--clips-by=episode", "--clips-order=seen", "--within=2500ms"]
    flags += [f"--step={it}" for it in SLIPS["steps"]]
    lake.lakepin(*search, *flags, "--all", "--limit=5", "-o", tmp_path / "shell.parquet")
    lake.lakepin(*search, "--repeat", tmp_path / "shell.parquet", "-o", tmp_path / "again.parquet")
    for file in tmp_path.glob("*.parquet"):
        assert in_arrow(pq.read_table(file)) == expected, file
    assert lake.lakepin(*search, *flags).stdout.split()[:3] == ["start", "end", "frame_id"]
    line = lake.lakepin(*search, *flags, "--limit=1", "--format=jsonl").stdout
    assert same(json.loads(line)["clip"]["end"], expected[0][2])


def test_a_join_filters_clips_and_adds_to_their_rows(lake, service, table, oracle):
    episodes = {"episode": range(20), "task": ["stack", "pour"] * 10}
    service.index(lake.create_table("robots.tasks", pa.table(episodes)), "--filter=episode,task")
    join = {"ep": {"table": "robots.tasks", "on": ["episode"]}}
    request = {"join": join, "filter": "ep.task = 'pour'", "select": ["frame_id", "ep.task"]}
    expected = clips_of(oracle, {"clips": SLIPS, "filter": "episode % 2 = 1 AND episode < 20"})
    hits = service.search(table, clips=SLIPS, **request, limit=100)["hits"]
    assert (
        [tuple(hit["row"].values()) for hit in hits] == [(it[0], "pour") for it in expected] != []
    )
    with pytest.raises(Refused, match=r"steps\[0\]: there is no column `ep.task`"):
        service.search(table, clips=SLIPS | {"steps": ["ep.task = 'pour'"] * 2}, join=join)


def test_steps_that_are_too_common_are_read_in_lots_or_refused(lake, service):
    ticks = np.arange(2_100_000)
    rows = pa.table({"tick": ticks, "half": ticks // 1_050_000, "all": ticks * 0})
    table = lake.create_table("robots.long", rows)
    service.index(table, "--filter=tick,half,all")
    clips = {"by": ["half"], "order": "tick", "within": 3_000_000}
    clips["steps"] = ["tick IN (5, 1050007)", "tick >= 0"]
    hits = service.search(table, clips=clips, deadline_ms=60_000)["hits"]
    assert [list(hit["clip"].values()) for hit in hits] == [[5, 6], [1_050_007, 1_050_008]]
    for change, cause in [({"by": ["all"]}, "in one group"), ({"steps": ["TRUE"] * 2}, "rarest")]:
        with pytest.raises(Refused, match=f"too_large: clips: .*{cause}"):
            service.search(table, clips=clips | change, deadline_ms=60_000)


def test_what_cannot_hold_is_refused(service, table):
    since = {"snapshot": {"exact": str(table.snapshots()[0].snapshot_id)}, "key": ["frame_id"]}
    for change, others, cause in [
        ({"steps": STEPS[:1]}, {}, "two to four"),
        ({"steps": STEPS[:5]}, {}, "two to four"),
        ({"steps": ["TRUE", "notes = 'a'"]}, {}, r"steps\[1\]: `notes` is not a filter column"),
        ({"within": None}, {}, "say `within`"),
        ({"within": 3}, {}, "needs a length of time"),
        ({"order": "site"}, {}, "has no distances"),
        ({"by": ["notes"]}, {}, "clips.by"),
        ({}, {"vector": {"like": "frame_id < 9"}}, "by an example"),
        ({}, {"order_by": "tick"}, "in the order of `by`"),
        ({}, {"facets": ["site"]}, "only `count`"),
        ({}, {"since": since}, "may have old rows"),
    ]:
        with pytest.raises(Refused, match=f"bad_request: .*{cause}"):
            service.search(table, clips=SLIPS | change, **others)
    with pytest.raises(Refused, match="clips: `mine` gives rows"):
        mine(service, table, clips=SLIPS)
    cursor = service.search(table, clips=SLIPS, limit=1)["next_cursor"]
    with pytest.raises(Refused, match="not a `next_cursor` of this query"):
        service.search(table, clips=SLIPS | {"within": "1s"}, cursor=cursor)
