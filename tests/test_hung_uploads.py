"""An indexer whose uploads hang does not keep the work from one that is well."""

from harness import FRAME_INDEX, Lake, Service, eventually, frames, known_bug


@known_bug("H50")
def test_another_indexer_takes_over_from_one_whose_uploads_hang(tmp_path):
    """It has the 15 s after which failing reads end a planner's turn, and 3 s to take over.

    Queries are refused only after a large commit, whose uploads hang for longer than these.
    """
    with Lake(tmp_path) as lake:
        table = lake.create_table("robots.frames", frames(0, 100))
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ACCESS_KEY_ID="hanging")
        service.index(table, *FRAME_INDEX)
        uploads = {"client": "^hanging", "methods": ["PUT"], "key": "/objects/"}
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, **uploads}])
        table.append(frames(100, 10))
        service.start_indexer(1)
        eventually(lambda: service.search(table, count=True, limit=0)["count"] == 110, timeout=18)
