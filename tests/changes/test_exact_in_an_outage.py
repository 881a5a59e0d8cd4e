"""What `exact` answers from while the catalog is down."""

import threading

import pytest
from changes.catalogs import NAME
from changes.checks import outcome
from changes.test_shifting_definitions import Story
from harness import Service, eventually
from harness.rest import RestCatalog


class Failing(RestCatalog):
    def __init__(self, catalog):
        super().__init__(catalog)
        self.down = threading.Event()

    def answer(self, *request):
        if self.down.is_set():
            raise PermissionError("the catalog is down")
        return super().answer(*request)


@pytest.fixture
def catalog(own_lake):
    catalog = Failing(own_lake.catalog)
    with catalog.serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        yield catalog


@pytest.fixture
def story(own_lake, catalog):
    with Service(own_lake, nodes=1) as service:
        yield Story(service)


def count(story, snapshot):
    """Or the error's code."""
    request = {"text": {"query": "towels", "columns": ["a"]}, "count": True}
    request["snapshot"] = {"exact": str(snapshot)}
    code = outcome(story.service, story.table, **request)
    return story.service.search(story.table, **request)["count"] if code == "ok" else code


def take_down(story, catalog):
    catalog.down.set()
    eventually(lambda: outcome(story.service, story.table, snapshot={"ref": "main"}) != "ok")


def walk_through_new_snapshots(story, between=lambda: None):
    """More than a node keeps mounted."""
    for _ in range(34):
        assert story.exact(story.commit())
        between()


def test_a_kept_name_in_use_does_not_bring_its_definition_back(story, catalog):
    """W119."""
    story.lake.lakepin("keep", NAME, "paper")
    story.stem("a")
    walk_through_new_snapshots(story, between=lambda: story.stemmed(ref="paper"))
    take_down(story, catalog)
    assert count(story, story.first) in (1, "catalog_unavailable")


def test_a_snapshot_that_was_just_served_outlasts_reads_of_many_others(story, catalog):
    """B127. The promise covers 20 s, so a walk that a busy machine draws out is made again."""
    snapshots = [story.first]
    walk_through_new_snapshots(
        story, lambda: snapshots.append(story.table.metadata.current_snapshot_id)
    )

    def is_served():
        catalog.down.clear()
        eventually(lambda: outcome(story.service, story.table, snapshot={"ref": "main"}) == "ok")
        for snapshot in snapshots:
            outcome(story.service, story.table, snapshot={"exact": str(snapshot)}, limit=0)
        take_down(story, catalog)
        return count(story, story.first) == 0

    eventually(is_served)
