"""Runs the code of docs/episodes.md, on tables in which the failed grasps are known."""

import re
import shlex
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness import vectors
from harness.processes import REPOSITORY

FRAMES, CLIP, DIMENSIONS = 90, 30, 32
SITES = ["berlin", "tokyo", "austin"]


def kind_of(episode):
    """The signals tell only the empty grasps from those that held."""
    return ["held", "held", "empty", "held", "slipped"][episode % 5]


def start_of(episode):
    return 10 + episode * 7 % 40


def frames_of(episode):
    rng, step = np.random.default_rng(episode), np.arange(FRAMES)
    start, kind = start_of(episode), kind_of(episode)
    view = rng.normal(size=(FRAMES, DIMENSIONS)).cumsum(axis=0) / 8 + rng.normal(size=DIMENSIONS)
    if kind != "held":
        failure = np.random.default_rng(999).normal(size=(CLIP, DIMENSIONS))
        view[start : start + CLIP] = view[start : start + CLIP] / 8 + failure
    action, state = rng.normal(size=(2, FRAMES, 7))
    action[:, 6] = step >= start
    state[:, 6] = np.clip(0.08 - 0.02 * (step - start), 0 if kind == "empty" else 0.04, 0.08)
    columns = {"index": episode * FRAMES + step, "episode_index": np.full(FRAMES, episode)}
    columns |= {"frame_index": step, "timestamp": (step / 15).astype(np.float32)}
    lists = {"action": action, "observation.state": state, "embedding": view}
    return pa.table(columns | {name: vectors(it.astype(np.float32)) for name, it in lists.items()})


def episode_of(episode):
    row = {"episode_index": episode, "tasks": ["pick up the cup"], "site": SITES[episode % 3]}
    return row | {"success": kind_of(episode) == "held", "video": f"s3://videos/{episode}.mp4"}


def test_the_page_leads_from_a_failed_grasp_to_a_training_set(lake, service, tmp_path, monkeypatch):
    page = (REPOSITORY / "docs" / "episodes.md").read_text()
    commands, *code, later = re.findall(r"^```\w+\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    frames = lake.create_table("lerobot.frames", pa.concat_tables(map(frames_of, range(120))))
    rows = pa.Table.from_pylist([episode_of(it) for it in range(120)])
    episodes = lake.create_table("lerobot.episodes", rows)
    for command in commands.splitlines():
        lake.lakepin(*shlex.split(command)[1:])
    service.catch_up(frames)
    service.catch_up(episodes)
    monkeypatch.setenv("LAKEPIN_URL", service.urls[0])
    monkeypatch.chdir(tmp_path)
    scope = {}
    exec("\n".join(code), scope)

    assert scope["failed"].count == 24
    assert (scope["episode"], scope["first"]) == (2, start_of(2))
    others = [it for it in range(120) if kind_of(it) != "held" and it != 2]
    starts = {it * FRAMES + start_of(it) for it in others}
    assert set(map(int, scope["starts"])) == starts
    by_site = {it["ep.site"]: it["episodes"] for it in scope["by_site"].to_list()}
    assert by_site == Counter(SITES[it % 3] for it in others)
    mined = pq.read_table(tmp_path / "failed-grasps.parquet")
    clips = mined["index"].to_numpy().reshape(20, CLIP)
    assert len(set(clips[:, 0]) & starts) == 20 and (np.diff(clips) == 1).all()
    assert mined["_clip"].to_pylist() == np.arange(20).repeat(CLIP).tolist()
    written = frames.scan().to_arrow().sort_by("index").take(clips.ravel())
    for name in ["action", "observation.state"]:
        assert mined[name].to_pylist() == written[name].to_pylist()
    assert mined["ep.tasks"].to_pylist() == [["pick up the cup"]] * len(mined)

    frames.append(pa.concat_tables(map(frames_of, range(120, 135))))
    service.catch_up(frames)
    exec(later, scope)
    assert scope["empty_handed"].groups == 3
