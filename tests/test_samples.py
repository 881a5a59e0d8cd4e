"""`sample`, `per` and windows that are uneven or unmerged, against a scan in Python."""

import json
import random
from collections import Counter
from datetime import UTC, datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Oracle, Refused, mining, vectors
from harness.mining import mine
from pyiceberg.types import LongType

import lakepin

TABLE, EPISODES, NOON = "robots.sampled", 37, datetime(2025, 3, 9, 12, tzinfo=UTC)
FILTERS = "--filter=frame_id,episode,step,seen,force,site"
SAMPLE = {"seed": 7, "key": ["frame_id"]}
WINDOW = {"by": "episode", "order": "step", "before": 2, "after": 5, "merge": False}
KEYS = [["frame_id"], ["episode", "step"], ["site", "seen"], ["force"], ["episode"], ["site"]]


def some_rows(first, count):
    """Episodes take turns, so each lies in every segment. One has a third of the rows."""
    rng, frames = random.Random(first), range(first, first + count)

    def maybe(values):
        return [it if rng.random() > 0.05 else None for it in values]

    episodes = [0 if rng.random() < 0.3 else frame % EPISODES for frame in frames]
    noise = np.random.default_rng(first).normal(size=(count, 16))
    centres = np.random.default_rng(0).normal(size=(EPISODES, 16))
    columns = {
        "frame_id": pa.array(frames, pa.int32()),
        "episode": maybe(episodes),
        "step": maybe(frame // EPISODES for frame in frames),
        "seen": maybe(NOON + timedelta(milliseconds=10 * frame) for frame in frames),
        "force": maybe(rng.gauss() for _ in frames),
        "site": maybe(rng.choice(["berlin-north", "tokyo-south", "austin-east"]) for _ in frames),
        "notes": [
            " ".join(rng.choices(["cup", "lid", "bowl"], k=rng.randint(1, 4))) for _ in frames
        ],
        "embedding": vectors(centres[episodes] + 0.4 * noise),
    }
    return pa.table(columns)


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table(TABLE, some_rows(0, 2400))
    service.index(table, FILTERS, "--text=notes", "--vector=embedding", "--max-segment-rows=200")
    table.append(some_rows(2400, 600))
    table.delete("frame_id >= 500 and frame_id < 720")
    service.catch_up(table)
    return table


@pytest.fixture(scope="module")
def oracle(table):
    return Oracle.of(table)


def some_matching(rng):
    options = [{"filter": "force > -0.3"}, {"text": {"query": "cup -lid"}}]
    return {name: part for it in options if rng.random() < 0.4 for name, part in it.items()}


def some_sample(rng):
    return {"sample": {"seed": rng.choice([0, 7, 2**64 - 1]), "key": rng.choice(KEYS)}}


def frames_of(oracle, hits):
    return oracle.rows["frame_id"].take(pa.array([hit[0] for hit in hits], pa.int64())).to_pylist()


def test_a_sample_is_in_the_order_of_its_hash_on_every_page(service, table, oracle):
    rng = random.Random(1)
    for _ in range(40):
        request = some_matching(rng) | some_sample(rng) | {"select": ["frame_id"], "count": True}
        request |= {"limit": rng.choice([1, 10, 700])} | rng.choice(
            [{}, {}, {"distinct_by": "step"}]
        )
        oracle.check(request, service.search(table, **request))
        pages = service.pages(table, **request | {"limit": 31 if "distinct_by" in request else 450})
        found = [hit["row"]["frame_id"] for page in pages for hit in page["hits"]]
        assert found == frames_of(oracle, mining.ranking(oracle, request)), request


def test_each_match_is_about_equally_likely(service, table):
    request = {"filter": "frame_id < 10", "limit": 2, "select": ["frame_id"]}
    queries = [request | {"sample": SAMPLE | {"seed": seed}} for seed in range(500)]
    url = f"{service.urls[0]}/v1/tables/{TABLE}/batch"
    *lines, _ = map(json.loads, service.http.post(url, json={"queries": queries}).text.splitlines())
    counts = Counter(hit["row"]["frame_id"] for line in lines for hit in line["hits"])
    # The chi-squared that nine degrees of freedom pass once in a thousand times.
    assert sum((counts[frame] - 100) ** 2 / 100 for frame in range(10)) < 27.9


def test_neither_a_compaction_nor_a_promotion_changes_a_sample(lake, service):
    rows = some_rows(0, 500)
    table = lake.create_table("robots.resampled", rows)
    service.index(table, FILTERS, "--max-segment-rows=200")

    def drawn():
        service.catch_up(table)
        return mine(service, table, sample=SAMPLE, per={"episode": 3}, limit=80)["frame_id"]

    first = drawn().to_pylist()
    table.overwrite(rows.sort_by("force"))
    table.update_schema().update_column("frame_id", LongType()).commit()
    table.append(some_rows(500, 0).cast(table.schema().as_arrow()))
    assert drawn().to_pylist() == first and len(first) == 80


def test_what_is_new_can_be_sampled(service, table, oracle):
    since = {"snapshot": {"exact": str(table.snapshots()[0].snapshot_id)}, "key": ["frame_id"]}
    request = {"sample": SAMPLE, "per": {"episode": 2}, "limit": 500}
    expected = mining.hits(oracle, request | {"filter": "frame_id >= 2400"})
    found = mine(service, table, since=since, **request)
    assert found["frame_id"].to_pylist() == frames_of(oracle, expected)


def test_per_and_windows_equal_a_scan_under_every_ranking(service, table, oracle):
    rng = random.Random(2)
    for _ in range(70):
        near = {"vector": {"values": [rng.gauss() for _ in range(16)]}, "exact": True}
        apart = near | {"min_separation": rng.choice([0.05, 0.15])}
        ranking = rng.choice([some_sample(rng), {"order_by": "seen DESC"}, {}, near, apart])
        request = some_matching(rng) | ranking | {"limit": rng.choice([1, 60, 5000])}
        if rng.random() < 0.8:
            request["per"] = {rng.choice(["episode", "site", "step"]): rng.choice([1, 4, 50])}
        expected = mining.hits(oracle, request)
        if rng.random() < 0.6:
            reach = rng.choice(
                [{"around": 1}, {"before": 3}, {"after": 2}, {"before": 1, "after": 4}]
            )
            request["window"] = {
                "by": "episode",
                "order": "step",
                "merge": rng.random() < 0.3,
            } | reach
            expected = mining.clips(oracle, expected, **request["window"])
        found = mine(service, table, select=["frame_id"], **request)
        assert found["frame_id"].to_pylist() == frames_of(oracle, expected), request
        assert found["_score"].to_pylist() == pytest.approx([it[1] for it in expected], abs=1e-6)
        if "window" in request:
            assert found["_clip"].to_pylist() == [clip for *_, clip in expected], request


def test_the_command_and_python_draw_a_set_and_draw_it_again(lake, service, oracle, tmp_path):
    frames = lakepin.Client(service.urls).table(TABLE)
    request = {"sample": SAMPLE, "per": {"episode": 5}, "limit": 100}
    window = WINDOW | {
        "order": "seen",
        "before": timedelta(seconds=1),
        "after": timedelta(seconds=2),
    }
    hits = mining.hits(oracle, request)
    expected = frames_of(oracle, mining.clips(oracle, hits, **window))
    assert len(set(expected)) < len(expected)
    mined = frames.mine(**request, window=window)
    mined.to_parquet(tmp_path / "python")
    frames.repeat(tmp_path / "python", tmp_path / "python again")

    def run(command, name, *flags):
        url = f"--url={service.urls[0]}"
        lake.lakepin(command, TABLE, url, f"--output={tmp_path / name}", *flags)
        return pq.read_table(tmp_path / name)["frame_id"].to_pylist()

    drawn = ["--sample=7", "--sample-key=frame_id"]
    clips = [
        "--window-by=episode",
        "--window-order=seen",
        "--window-before=1s",
        "--window-after=2s",
    ]
    assert (
        run("mine", "shell", *drawn, "--per=episode=5", "--limit=100", *clips, "--no-merge")
        == expected
    )
    for source in ["shell", "python", "python again"]:
        assert run("mine", "again", f"--repeat={tmp_path / source}") == expected
    assert frames.mine(**mined.query).to_arrow()["frame_id"].to_pylist() == expected
    everything = frames_of(oracle, oracle.ranking({"sample": SAMPLE}))
    assert run("search", "all.parquet", *drawn, "--all", "--limit=900") == everything
    assert frames.search(sample=SAMPLE).to_arrow()["frame_id"].to_pylist() == everything[:10]


def test_what_cannot_hold_is_refused(service, table):
    like, words = {"vector": {"like": "frame_id = 1"}}, {"text": {"query": "cup"}}
    for request, cause in [
        ({"sample": SAMPLE} | like, "sample: it ranks the hits"),
        ({"sample": SAMPLE, "order_by": "step"}, "sample: it ranks the hits"),
        ({"sample": SAMPLE | {"key": ["notes"]}}, "sample.key: `notes` is not a filter column"),
        ({"sample": SAMPLE | {"seed": -1}}, "sample.seed"),
        ({"per": {"notes": 1}}, "per: `notes` is not a filter column"),
        ({"per": {"episode": 1, "site": 1}}, "per: at most 1"),
        ({"per": {"episode": 2}, "distinct_by": "site"}, "per: `distinct_by`"),
        ({"per": {"episode": 2}, "rank": "fusion"} | like | words, "per: fusion"),
        ({"window": WINDOW | {"around": 1}}, "window: give either"),
        ({"window": {"by": "episode", "order": "step"}}, "window: give either"),
        ({"window": WINDOW | {"after": "2s"}}, "window: .* needs a number"),
    ]:
        with pytest.raises(Refused, match=cause):
            mine(service, table, **request)
    cursor = service.search(table, sample=SAMPLE)["next_cursor"]
    with pytest.raises(Refused, match="not a `next_cursor` of this query"):
        service.search(table, sample=SAMPLE | {"seed": 8}, cursor=cursor)


def test_rows_that_repeat_count_towards_the_limit(lake, service):
    table = lake.create_table("robots.flat", pa.table({"id": range(4000), "zero": [0] * 4000}))
    service.index(table, "--filter=id,zero")
    window = {"by": "zero", "order": "id", "around": 4000, "merge": False}
    with pytest.raises(Refused, match="more than 10000000 rows"):
        mine(service, table, limit=4000, window=window)
