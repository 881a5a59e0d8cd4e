"""Two indexed tables swap their names while nodes follow both."""

from concurrent.futures import ThreadPoolExecutor

from harness import Lake, Service
from harness.job import behind_rest
from harness.small import indexed, rows


def test_at_least_finds_the_table_that_has_taken_the_name(tmp_path):
    """B653 and B764. An idle table of a REST catalog is read seldom, so the query comes first."""
    with Lake(tmp_path, commits=False) as lake, behind_rest(lake):
        service = Service(lake, nodes=3)
        counts = {"db.frames": 3, "db.next": 5}
        for name, count in counts.items():
            indexed(service, name, rows(range(count)))
        for _ in range(3):
            for old, new in ("frames", "spare"), ("next", "frames"), ("spare", "next"):
                lake.catalog.rename_table(f"db.{old}", f"db.{new}")
            counts = dict(zip(counts, reversed(counts.values()), strict=True))

            def ask(name):
                table = lake.catalog.load_table(name)
                head = {"at_least": str(table.current_snapshot().snapshot_id)}
                return len(service.search(table, snapshot=head, select=["id"])["hits"])

            with ThreadPoolExecutor() as pool:
                assert list(pool.map(ask, counts)) == list(counts.values())
