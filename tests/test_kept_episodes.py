"""A kept name answers every query about episodes as the head once did, whatever has come since."""

import pyarrow as pa
from changes import writer
from harness import Service, frames, kept_tag
from harness.mining import mine

CONSENTS = True
CLIPS = {"by": ["episode_id"], "order": "frame_id"}
SAMPLE = {"sample": {"seed": 7, "key": ["frame_id"]}}
INDEX = ["--vector=embedding", "--filter=frame_id,episode_id,model,force,found"]


def rows_from(first):
    ids = range(first, first + 400)
    found = [[{"label": "cup", "score": id % 7}, {"label": "lid", "score": id % 5}] for id in ids]
    return frames(first, len(ids)).append_column("found", pa.array(found))


def answers(service, table, then, now):
    """Of the snapshot `now`, beside that of `then`."""
    was = {"was": {"table": "kept.frames", "on": ["frame_id"]}}
    was = {"join": was, "side_snapshots": {"kept.frames": then}}
    example = {"like": "frame_id BETWEEN 60 AND 61"}
    searches = [
        {"filter": "len(list_filter(found, lambda d: d.label = 'lid' AND d.score > 3)) > 0"},
        {"since": {"snapshot": then, "key": ["frame_id"]}, "count": True},
        was | {"facets": ["was.model"], "select": ["frame_id", "was.force"]},
        {"group_by": ["model"], "aggregates": {"episodes": "count(DISTINCT episode_id)"}},
        SAMPLE,
        {"clips": CLIPS | {"steps": ["force > 1", "force < -1"], "within": 5}},
        {"clips": CLIPS, "vector": example, "exact": True},
    ]
    for request in searches:
        answer = service.search(table, snapshot=now, **request)
        assert answer["hits"], request
        yield [answer.get(name) for name in ["snapshot", "hits", "count", "facets", "aggregates"]]
    window = {"by": "episode_id", "order": "frame_id", "after": 3, "merge": False}
    mining = SAMPLE | {"per": {"episode_id": 2}, "window": window, "limit": 20}
    yield mine(service, table, snapshot=now, **mining).to_pylist()


def test_kept_names_answer_alike_after_deletes_a_compaction_and_an_expiry(lake):
    service, table = Service(lake, nodes=2), lake.create_table("kept.frames", rows_from(0))
    service.index(table, *INDEX)
    kept_tag(lake, table, "first")
    writer.append(table.refresh(), rows_from(400))
    service.catch_up(table)
    kept_tag(lake, table, "second")
    before = list(answers(service, table, {"ref": "first"}, None))

    writer.append(table.refresh(), rows_from(800))
    table.refresh().delete("force > 0.5")
    writer.compact(table.refresh())
    service.catch_up(table)
    writer.expire(table)
    for node in range(2):
        service.restart_node(node)
    service.catch_up(table)
    assert list(answers(service, table, {"ref": "first"}, {"ref": "second"})) == before
