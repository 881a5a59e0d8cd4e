"""An indexer whose uploads hang does not keep the work from one that is well."""

from harness import FRAME_INDEX, Lake, Service, eventually, frames, known_bug


@known_bug("H50")
def test_a_planner_whose_uploads_hang_steps_down(tmp_path):
    """It has the 20 s that one has whose commits fail.

    Queries are refused only after a large commit, whose uploads hang for longer than these.
    There is no second indexer, since on a busy machine that might take over by chance.
    """
    with Lake(tmp_path) as lake:
        table = lake.create_table("robots.frames", frames(0, 100))
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ACCESS_KEY_ID="hanging")
        service.index(table, *FRAME_INDEX)
        uploads = {"client": "^hanging", "methods": ["PUT"], "key": "/objects/"}
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, **uploads}])
        table.append(frames(100, 10))
        log = service.folder / "indexer-0.log"
        eventually(lambda: "no longer the planner" in log.read_text(), timeout=20)
