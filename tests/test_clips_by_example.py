"""`clips` by example, against every clip's score in NumPy."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from itertools import islice, product

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.scan import live_rows
from harness import Oracle, Refused, vectors
from harness.clips import AllClips
from harness.mining import mine
from harness.oracle import close, same
from pyiceberg.types import LongType

import lakepin

TABLE, NOON = "robots.moments", datetime(2025, 3, 9, 12, tzinfo=UTC)
METRICS = ["cosine", "l2", "dot"]
FLAGS = ["--filter=frame_id,episode,site,tick,seen,second,force", "--text=notes"]
FLAGS += [flag for it in METRICS for flag in [f"--vector={it}", f"--metric={it}"]]
EPISODES, SITES, DIMENSIONS = 30, ["berlin", "tokyo"], 24
BY_EPISODE = {"by": ["site", "episode"], "order": "seen"}
LIKE = "site = 'berlin' AND episode = 0 AND tick BETWEEN 3 AND 10"
MOMENT = {"clips": BY_EPISODE, "vector": {"like": LIKE}}


def some_rows(ticks):
    """Episodes take turns, so each lies in every segment. All but episode 0 have nulls."""
    rng, groups = np.random.default_rng(ticks[0]), EPISODES * len(SITES)
    frames = np.arange(ticks[0] * groups, (ticks[-1] + 1) * groups)
    tick, group = np.divmod(rng.permutation(frames), groups)
    paths = np.random.default_rng(0).normal(size=(groups, 100, DIMENSIONS)).cumsum(axis=1)
    values = paths[group, tick] + rng.normal(size=(len(frames), DIMENSIONS))

    def maybe(column, kind=None):
        is_null = (rng.random(len(frames)) < 0.03) & (group % EPISODES > 0)
        return pa.array([None if no else it for it, no in zip(column, is_null, strict=True)], kind)

    columns = {
        "frame_id": tick * groups + group,
        "episode": maybe(group % EPISODES, pa.int32()),
        "site": maybe(np.array(SITES)[group // EPISODES]),
        "tick": maybe(tick, pa.int32()),
        "seen": maybe([NOON + timedelta(milliseconds=500 * int(it)) for it in tick]),
        # Three rows tie.
        "second": maybe(tick // 3 / 2, pa.float32()),
        "force": maybe(rng.normal(size=len(frames))),
        "notes": rng.choice(["cup", "cup lid", "lid"], len(frames)),
    }
    return pa.table(columns | {it: maybe(values, pa.list_(pa.float32())) for it in METRICS})


def create(lake, service, name):
    table = lake.create_table(name, some_rows(range(20)))
    service.index(table, *FLAGS, "--max-segment-rows=150")
    table.append(some_rows(range(20, 40)))
    service.catch_up(table)
    return table


@pytest.fixture(scope="module")
def table(lake, service):
    return create(lake, service, TABLE)


@pytest.fixture(scope="module")
def oracle(table):
    return Oracle(live_rows(table), vector="cosine")


def random_request(rng):
    by = rng.choice([["episode"], ["site", "episode"], ["episode", "site"]])
    first, length = rng.randrange(30), rng.choice([3, 4, 8, 20])
    like = f"site = '{rng.choice(SITES)}' AND episode = {rng.choice([0, 0, 7])}"
    like += f" AND tick BETWEEN {first} AND {first + length - 1}"
    request = {"clips": {"by": by, "order": rng.choice(["tick", "seen", "second"])}}
    request |= {"vector": {"like": like, "column": rng.choice(METRICS)}}
    filters = ["force > 0.5", "tick = 2", "site = 'tokyo' AND episode < 9", "tick > 36"]
    request |= rng.choice([{}, {}, {"filter": rng.choice(filters)}])
    return request | rng.choice([{}, {}, {"text": {"query": "cup"}}])


def check_random_requests(service, table, rng):
    """Exact pages hold every group's best clip in order. Approximate ones hold nearly the same."""
    oracle, recalls = Oracle(live_rows(table), vector="cosine"), []
    for request in (random_request(rng) for _ in range(25)):
        clips = AllClips(oracle, request, metric=request["vector"]["column"])
        if not clips.has_example:
            with pytest.raises(Refused, match=r"bad_request: vector\.like: .*(picks|no vector)"):
                service.search(table, **request)
            continue
        expected = clips.best()
        for exact in [True, False]:
            pages = service.pages(table, **request, exact=exact, limit=rng.choice([7, 25, 100]))
            hits = [hit for page in pages for hit in page["hits"]]
            groups = [tuple(hit["row"][it] for it in request["clips"]["by"]) for hit in hits]
            assert sorted(groups) == sorted(it.group for it in expected), request
            for hit in hits:
                clip = clips.starting_at(hit["row"]["frame_id"])
                assert close(hit["score"], clip.score) and same(hit["clip"], clip.bounds), request
            firsts = [hit["row"]["frame_id"] for hit in hits]
            assert not exact or firsts == [it.first for it in expected], request
        if expected:
            recalls.append(clips.recall(hits))
    assert len(recalls) > 12 and np.mean(recalls) >= 0.95


def test_random_examples_equal_numpy_while_the_table_changes(lake, service):
    table, rng = create(lake, service, "robots.changing_moments"), random.Random(1)
    check_random_requests(service, table, rng)

    file = live_rows(table)["_file"][0].as_py()
    deletes = [writer.position_deletes(table, file, rng.sample(range(1200), 150))]
    deletes += [writer.equality_deletes(table, frame_id=rng.sample(range(2400), 100))]
    writer.commit(table, deletes)
    table.update_schema().update_column("tick", LongType()).commit()
    writer.append(table, some_rows(range(40, 44)))
    service.catch_up(table)
    check_random_requests(service, table, rng)

    writer.compact(table)
    service.catch_up(table)
    check_random_requests(service, table, rng)


@pytest.mark.parametrize("kind", ["drifting", "noisy copies", "copies among stills"])
def test_recall_is_95_percent_among_many_interleaved_episodes(lake, service, kind, report_figure):
    """Each source numbers its episodes from 0. The rows of one copy have nothing in common."""
    rng, episodes, ticks = np.random.default_rng(3), 2000, 40
    values = rng.normal(size=(episodes, ticks, 32))
    if kind == "drifting":
        values = values.cumsum(axis=1) / 4 + rng.normal(size=(episodes, 1, 32))
    else:
        values = values[np.arange(episodes) % 150] + rng.normal(size=values.shape) / 3
    if kind == "copies among stills":
        # These stand still at the copies' means, and so fill the search for an example's mean.
        stills = np.arange(episodes) % 150 >= 10
        values[stills] = values[np.arange(episodes) % 10].mean(axis=1, keepdims=True)[stills]
        values[stills] += rng.normal(size=(stills.sum(), 1, 32)) / 50
    tick, episode = np.divmod(np.arange(episodes * ticks), episodes)
    rows = {"frame_id": np.arange(len(tick)), "source": episode % 50, "episode": episode // 50}
    rows = pa.table(rows | {"tick": tick, "embedding": vectors(values[episode, tick])})
    table = lake.create_table(f"robots.{kind.replace(' ', '_')}", rows)
    flags = ["--filter=source,episode,tick", "--vector=embedding", "--max-segment-rows=10000"]
    service.index(table, *flags)
    oracle, recalls, clips = Oracle(rows), [], {"by": ["source", "episode"]}
    for length in [2, 8, 16, 30] * 5:
        first = rng.integers(ticks - length + 1)
        copy = 150 * rng.integers(13) + rng.integers(10)
        like = f"source = {copy % 50} AND episode = {copy // 50}"
        like += f" AND tick BETWEEN {first} AND {first + length - 1}"
        request = {"clips": clips | {"order": "tick"}, "vector": {"like": like}}
        hits = service.search(table, **request)["hits"]
        recalls.append(AllClips(oracle, request).recall(hits))
    report_figure(f"recall of clips among {kind} episodes: {np.mean(recalls):.3f}")
    assert np.mean(recalls) >= 0.95, recalls


@pytest.fixture(scope="module")
def noisy(lake, service):
    """Short episodes, whose rows lie far enough apart that one tells little of the next."""
    rng, episodes, ticks = np.random.default_rng(4), 5000, 20
    values = rng.normal(size=(episodes, 1, 32)) + rng.normal(0, 0.6, (episodes, ticks, 32))
    episode, tick = np.divmod(frames := np.arange(episodes * ticks), ticks)
    rows = {"frame_id": frames, "episode": episode, "tick": tick, "luck": rng.random(len(frames))}
    rows = pa.table(rows | {"embedding": vectors(values[episode, tick])})
    table = lake.create_table("robots.noisy_moments", rows)
    service.index(table, "--filter=episode,tick,luck", "--vector=embedding")
    return table, Oracle(rows)


@pytest.mark.parametrize("share", [1, 0.4, 0.1, 0.02])
def test_recall_holds_if_few_rows_may_begin_a_clip(service, noisy, share, report_figure):
    """W550: the searches stopped while their lists still gave many of the best clips."""
    (table, oracle), rng, recalls = noisy, random.Random(5), []
    for length in [2, 3, 4, 5, 6] * 12:
        first = rng.randint(0, 20 - length)
        like = f"episode = {rng.randrange(5000)} AND tick BETWEEN {first} AND {first + length - 1}"
        request = {"clips": {"by": ["episode"], "order": "tick"}, "vector": {"like": like}}
        request |= {"filter": f"luck < {share}"} if share < 1 else {}
        recalls.append(AllClips(oracle, request).recall(service.search(table, **request)["hits"]))
    report_figure(f"recall of clips that {share:.0%} of the rows may begin: {np.mean(recalls):.3f}")
    assert np.mean(recalls) >= 0.95, recalls


def test_recall_holds_if_all_episodes_show_one_scene(lake, service, report_figure):
    """W501: an arm visits six places in any order, so every episode has rows near any example."""
    rng, episodes, ticks = np.random.default_rng(6), 2500, 40
    places, basis = rng.uniform(-1, 1, (6, 3)), rng.normal(size=(3, 32))
    stops = places[rng.integers(6, size=(episodes, 9))] + rng.normal(0, 0.05, (episodes, 9, 3))
    episode, tick = np.divmod(frames := np.arange(episodes * ticks), ticks)
    share = (tick % 5 / 5)[:, None]
    arm = (1 - share) * stops[episode, tick // 5] + share * stops[episode, tick // 5 + 1]
    values = np.cos(arm @ basis + rng.uniform(0, 6.3, 32)) + rng.normal(0, 0.05, (len(arm), 32))
    rows = {"frame_id": frames, "episode": episode, "tick": tick, "embedding": vectors(values)}
    table = lake.create_table("robots.one_scene", rows := pa.table(rows))
    service.index(table, "--filter=episode,tick", "--vector=embedding")
    oracle, recalls = Oracle(rows), []
    for number in range(10):
        like = f"episode = {number} AND tick BETWEEN {number} AND {number + 19}"
        request = {"clips": {"by": ["episode"], "order": "tick"}, "vector": {"like": like}}
        recalls.append(AllClips(oracle, request).recall(service.search(table, **request)["hits"]))
    report_figure(f"recall of clips among episodes of one scene: {np.mean(recalls):.3f}")
    assert np.mean(recalls) >= 0.95, recalls


def falls(rng):
    """One camera's view. In a few episodes an object falls, which changes three frames."""
    values = 3 * rng.normal(size=16) + rng.normal(0, 0.3, (4000, 1, 16))
    values = values + rng.normal(0, 0.01, (4000, 30, 16)).cumsum(axis=1)
    fall, starts = 3 * rng.normal(size=16), rng.integers(18, size=20)
    for episode, start in enumerate(starts):
        values[episode, start + 5 : start + 8] += fall
    return values, starts


def circles(rng):
    """A tool wipes a spot at its own pace, or in every other episode only presses on it."""
    pace = rng.choice([-1, 1], (4000, 1)) * rng.uniform(0.3, 0.7, (4000, 1))
    angle = rng.uniform(0, 7, (4000, 1)) + pace * np.arange(30)
    radius = rng.uniform(0.04, 0.06, (4000, 1, 1)) * (np.arange(4000) < 2000)[:, None, None]
    values = radius * np.stack([np.cos(angle), np.sin(angle), 0 * angle], axis=-1)
    return values + rng.normal(0, 0.008, (4000, 1, 3)), rng.integers(18, size=20)


def searches_of(answer):
    """Each begins by ranking cells, in the segments or in their directory."""
    return sum(it["name"] in ("rank", "cells") for it in answer["explain"]["stages"])


def has_swept(answer):
    return any(it["name"] == "sweep" for it in answer["explain"]["stages"])


def make_sweeps_dear(service, table, rows):
    """Adds so many rows that are in no clip, so that the lists seem quicker than a sweep."""
    schema = table.schema().as_arrow()
    nulls = {it.name: pa.nulls(1_000_000, it.type) for it in schema}
    nulls["episode"] = pa.repeat(1_000_001, 1_000_000)
    writer.append(table, pa.concat_tables([pa.table(nulls)] * (rows // 1_000_000)))
    service.catch_up(table)


@pytest.mark.parametrize(("shape", "metric"), [(falls, "cosine"), (falls, "dot"), (circles, "l2")])
def test_w600_recall_holds_where_the_mean_and_the_first_row_mislead(
    lake, service, shape, metric, report_figure
):
    values, starts = shape(np.random.default_rng(7))
    episode, tick = np.divmod(frames := np.arange(4000 * 30), 30)
    rows = {"frame_id": frames, "episode": episode, "tick": tick}
    rows = pa.table(rows | {"embedding": vectors(values[episode, tick])})
    table = lake.create_table(f"robots.{shape.__name__}_{metric}", rows)
    service.index(table, "--filter=episode,tick", "--vector=embedding", f"--metric={metric}")
    oracle, examples = Oracle(rows), []
    for number, start in enumerate(starts[:12]):
        like = f"episode = {number} AND tick BETWEEN {start} AND {start + 11}"
        request = {"clips": {"by": ["episode"], "order": "tick"}, "vector": {"like": like}}
        examples.append((request, AllClips(oracle, request, metric)))

    def answers_by(way):
        answers = [service.search(table, **request, explain=True) for request, _ in examples]
        recalls = [
            clips.recall(it["hits"]) for (_, clips), it in zip(examples, answers, strict=True)
        ]
        report_figure(
            f"recall of clips among {shape.__name__}, by {metric} and {way}: {np.mean(recalls):.3f}"
        )
        assert np.mean(recalls) >= 0.97, recalls
        return answers

    # H730: one pass serves all rows of the example, where each had its own searches.
    assert all(has_swept(it) and searches_of(it) == 0 for it in answers_by("a sweep"))
    make_sweeps_dear(service, table, 24_000_000)
    assert all(searches_of(it) >= 12 and not has_swept(it) for it in answers_by("lists"))


def test_sweeps_and_lists_hold_for_any_filter_page_and_metric(lake, service):
    """Rows repeat, some are zero, and one episode in fifty has nulls."""
    rng, pick, (episodes, ticks) = np.random.default_rng(8), random.Random(8), (10_000, 12)
    values = rng.normal(size=(episodes, 1, 6)) + rng.normal(0, 0.2, (episodes, ticks, 6))
    values[:, 5], values[:, 8] = values[:, 4], 0
    tick, episode = np.divmod(frames := np.arange(episodes * ticks), episodes)
    gaps = [(episode % 50 == 49) & (rng.random(len(frames)) < 0.2) for _ in range(2)]
    rows = {"frame_id": frames, "luck": rng.random(len(frames))}
    rows |= {"episode": pa.array(episode, mask=gaps[0]), "tick": pa.array(tick, mask=gaps[1])}
    rows |= {"notes": rng.choice(["cup", "lid"], len(frames))}
    rows = pa.table(rows | {it: vectors(values[episode, tick]) for it in METRICS})
    table = lake.create_table("robots.many_moments", rows)
    service.index(table, "--filter=episode,tick,luck", *FLAGS[1:], "--max-segment-rows=30000")
    oracle, examples = Oracle(rows, vector="cosine"), []
    filters = ["luck < 0.6", "episode % 3 > 0 AND tick > 1", "episode % 3 > 0 OR tick = 2"]
    narrowings = [{}, {"text": {"query": "cup"}}, *({"filter": it} for it in filters)]
    for metric, narrowing in product(METRICS, narrowings):
        first = pick.choice([3, 4] if metric == "cosine" else [4, 6, 8])
        like = f"episode = {pick.randrange(49)} AND tick BETWEEN {first} AND {first + 2}"
        request = {"clips": {"by": ["episode"], "order": "tick"}, **narrowing}
        request |= {"vector": {"like": like, "column": metric}, "select": ["frame_id"]}
        examples.append((request, {it.first for it in AllClips(oracle, request, metric).best(30)}))

    def all_pages():
        answers, recalls = [], []
        for request, best in examples:
            answers += (
                pages := [*islice(service.pages(table, **request, limit=10, explain=True), 3)]
            )
            recalls.append(
                len(best & {hit["row"]["frame_id"] for it in pages for hit in it["hits"]})
            )
        assert np.mean(recalls) / 30 >= 0.97, recalls
        return answers

    assert all(map(has_swept, all_pages()))
    make_sweeps_dear(service, table, 12_000_000)
    assert all(searches_of(it) and not has_swept(it) for it in all_pages())


@pytest.mark.parametrize("spread", [9, 0.01])
def test_a_sweep_that_cannot_keep_all_groups_loses_no_hit(lake, service, spread):
    """Most groups are one row. If those lie close around the example, they crowd out the hits."""
    rng, (episodes, ticks), lone = np.random.default_rng(9), (20, 260), 80_000
    values = rng.normal(size=(episodes, 1, 8)) / 3 + rng.normal(0, 0.1, (episodes, ticks, 8))
    others = values[0, rng.integers(ticks, size=lone)] + rng.normal(0, spread, (lone, 8))
    frames = np.arange(episodes * ticks + lone)
    rows = {
        "frame_id": frames,
        "episode": np.where(frames < episodes * ticks, frames // ticks, frames),
    }
    rows = pa.table(rows | {"embedding": vectors(np.concatenate([*values, others]))})
    table = lake.create_table(f"robots.lone_rows_{int(spread)}", rows)
    service.index(table, "--filter=frame_id,episode", "--vector=embedding", "--metric=l2")
    request = {
        "clips": {"by": ["episode"], "order": "frame_id"},
        "vector": {"like": "frame_id < 256"},
    }
    answer = service.search(table, **request, explain=True)
    assert has_swept(answer) and AllClips(Oracle(rows), request, "l2").recall(answer["hits"]) == 1


def test_a_query_that_runs_out_of_time_gives_no_clips_and_says_what_would_help(service, noisy):
    request = {"clips": {"by": ["episode"], "order": "tick"}, "vector": {"like": "episode = 1"}}
    with pytest.raises(Refused, match="deadline_exceeded: .*shorten the example"):
        service.search(noisy[0], **request, allow_partial=True, deadline_ms=1)


def test_by_default_they_may_take_longer_than_other_queries(lake, service, table):
    """The example and its contenders are read in turn, which takes over 5 s in all."""
    url, frames = f"{service.urls[0]}/v1/tables/{TABLE}/search", lakepin.Client(service.urls)
    lake.store("faults", [{"fault": "stall", "stall_ms": 2800, "key": "parquet$"}])
    try:
        with ThreadPoolExecutor(1) as pool:
            reply = pool.submit(service.http.post, url, json=MOMENT)
            assert len(frames.table(TABLE).search(clips=BY_EPISODE, like=LIKE)) == 10
            assert len(reply.result().json()["hits"]) == 10
    finally:
        lake.store("faults", [])


def in_arrow(rows):
    return [(it["frame_id"], it["_clip"]) for it in rows.to_pylist()]


def test_python_exports_batches_and_the_command_give_the_same_clips(
    lake, service, oracle, tmp_path
):
    frames = lakepin.Client(service.urls).table(TABLE)
    expected = [(it.first, it.bounds) for it in AllClips(oracle, MOMENT).best()]
    query = {"clips": BY_EPISODE, "like": LIKE, "exact": True}
    assert in_arrow(frames.search(**query).to_arrow()) == expected[:10]
    for result in frames.batch([query | {"limit": 7}] * 2, all_pages=True):
        assert in_arrow(result.to_arrow()) == expected != []
    frames.export(tmp_path / "python.parquet", **query)
    frames.repeat(tmp_path / "python.parquet", tmp_path / "python again.parquet")
    search = ["search", TABLE, f"--url={service.urls[0]}"]
    flags = ["--clips-by=site,episode", "--clips-order=seen", f"--like={LIKE}", "--exact"]
    lake.lakepin(*search, *flags, "--all", "--limit=25", "-o", tmp_path / "shell.parquet")
    lake.lakepin(*search, "--repeat", tmp_path / "shell.parquet", "-o", tmp_path / "again.parquet")
    for file in tmp_path.glob("*.parquet"):
        assert in_arrow(pq.read_table(file)) == expected, file
    assert lake.lakepin(*search, *flags).stdout.split()[:4] == ["score", "start", "end", "frame_id"]


def test_b650_a_repeat_finds_clips_that_the_search_no_longer_gives(lake, service, table, tmp_path):
    """The file is that of a search which has missed some groups, and some clips of others."""
    frames, first = lakepin.Client(service.urls).table(TABLE), tmp_path / "first.parquet"
    frames.export(first, clips=BY_EPISODE, like=LIKE, limit=12, filter="force > 0.5")
    rows = pq.read_table(first)
    query = json.loads(rows.schema.metadata[b"query"])
    del query["filter"]
    record = rows.schema.metadata | {b"query": json.dumps(query)}
    pq.write_table(rows.replace_schema_metadata(record), first)
    assert in_arrow(frames.search(clips=BY_EPISODE, like=LIKE, limit=12).to_arrow()) != in_arrow(
        rows
    )

    frames.repeat(first, second := tmp_path / "second.parquet", page_rows=5)
    flags = [
        f"--url={service.urls[0]}",
        "--repeat",
        second,
        "-o",
        third := tmp_path / "third.parquet",
    ]
    lake.lakepin("search", TABLE, *flags)
    for again in (second, third):
        assert pq.read_table(again).to_pylist() == rows.to_pylist()
        assert lakepin.Export.read(again).query["clips"] == BY_EPISODE


def test_an_earlier_snapshot_a_subquery_and_a_join_hold_for_clips(lake, service, table, oracle):
    def firsts(**request):
        hits = service.search(table, **MOMENT | request, exact=True, limit=100)["hits"]
        return [tuple(hit["row"].values()) for hit in hits]

    earlier = table.snapshots()[0].snapshot_id
    then = AllClips(Oracle.of(table, earlier, vector="cosine"), MOMENT).best()
    found = firsts(snapshot={"exact": str(earlier)}, select=["frame_id"])
    assert found == [(it.first,) for it in then] != []

    episodes = {"episode": range(20), "task": ["stack", "pour"] * 10}
    service.index(lake.create_table("robots.chores", pa.table(episodes)), "--filter=episode,task")
    pouring = MOMENT | {"filter": "episode % 2 = 1 AND episode < 20"}
    expected = [(it.first, "pour") for it in AllClips(oracle, pouring).best()]
    request = {"join": {"ep": {"table": "robots.chores", "on": ["episode"]}}}
    request |= {"filter": "ep.task = 'pour'", "select": ["frame_id", "ep.task"]}
    assert firsts(**request) == expected != []
    like = LIKE.replace("= 0", "IN (SELECT episode FROM robots.chores WHERE episode < 1)")
    assert firsts(**request, vector={"like": like}) == expected


def test_long_groups_are_scored_in_pieces_and_longer_ones_are_refused(lake, service):
    rng, ticks = np.random.default_rng(1), np.arange(2_100_000)
    values = np.zeros((len(ticks), 2), np.float32)
    values[:60_000] = rng.normal(size=(60_000, 2))
    rows = {"frame_id": ticks, "episode": np.minimum(ticks // 20_000, 3)}
    rows = pa.table(rows | {"embedding": vectors(values)})
    table = lake.create_table("robots.long_moments", rows)
    service.index(table, "--filter=frame_id,episode", "--vector=embedding")
    request = {"clips": {"by": ["episode"], "order": "frame_id"}}
    request |= {"vector": {"like": "frame_id < 256"}, "filter": "episode < 3"}
    expected = AllClips(Oracle(rows[:60_000]), request).best()
    hits = service.search(table, **request)["hits"]
    assert [hit["row"]["frame_id"] for hit in hits] == [it.first for it in expected] != []
    for where, cause in [("frame_id < 60001", "a group has"), ("TRUE", "every group")]:
        with pytest.raises(Refused, match=f"too_large: clips: {cause}"):
            service.search(table, **request | {"filter": where}, exact=True)


def test_what_cannot_hold_is_refused(service, table):
    since = {"snapshot": {"exact": str(table.snapshots()[0].snapshot_id)}, "key": ["frame_id"]}
    for change, cause in [
        ({"vector": {"like": "frame_id < 0"}}, "picks none"),
        ({"vector": {"like": "frame_id = 0"}}, "picks one"),
        ({"vector": {"like": "frame_id IN (0, 30)"}}, "picks rows of 2 groups"),
        ({"vector": {"like": "frame_id >= 0"}}, "2 to 256 rows.*picks more"),
        ({"vector": {"like": [LIKE, LIKE]}}, "one filter"),
        ({"vector": {"values": [1] * DIMENSIONS}}, "one filter"),
        ({"vector": {"prompt": "a cup"}}, "one filter"),
        ({"vector": {"like": LIKE, "unlike": "frame_id = 1"}}, "leave out `unlike`"),
        ({"vector": {"like": LIKE, "combine": "nearest"}}, "and `combine`"),
        ({"vector": {"like": LIKE, "max_distance": 0.5}}, "only the best"),
        ({"count": True}, "only the best"),
        ({"clips": BY_EPISODE | {"among": {"a": list(range(10_001))}}}, "10,000 rows at most"),
        ({"clips": BY_EPISODE | {"within": "1s"}}, "either by `steps`"),
        ({"clips": BY_EPISODE | {"steps": ["TRUE", "TRUE"]}}, "either by `steps`"),
        ({"clips": BY_EPISODE | {"order": "site"}}, "has no distances"),
        ({"text": {"query": "cup"}, "rank": "fusion"}, "leave out `rank`"),
        ({"distinct_by": "site"}, "each group gives one"),
        ({"facets": ["site"]}, "only `count`"),
        ({"since": since}, "may have old rows"),
    ]:
        with pytest.raises(Refused, match=f"bad_request: .*{cause}"):
            service.search(table, **MOMENT | change)
    with pytest.raises(Refused, match="clips: `mine` gives rows"):
        mine(service, table, **MOMENT)
    cursor = service.search(table, **MOMENT, limit=1)["next_cursor"]
    with pytest.raises(Refused, match="not a `next_cursor` of this query"):
        service.search(table, **MOMENT | {"clips": BY_EPISODE | {"order": "tick"}}, cursor=cursor)
