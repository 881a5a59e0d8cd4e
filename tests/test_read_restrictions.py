"""A table of which a REST catalog hides rows or values is not served."""

import pytest
from changes.checks import outcome
from harness import Refused, Service, eventually, frames
from harness.job import behind_rest
from pyiceberg.exceptions import ForbiddenError

CONSENTS = True
MASK = {"required-column-projections": [{"field-id": 1, "action": "replace-with-null"}]}


@pytest.fixture(scope="module")
def rest(lake):
    with behind_rest(lake) as rest:
        yield rest


def test_only_restrictions_that_hide_something_refuse_a_table(lake, rest):
    lake.create_table("robots.plain", frames(0, 10))
    lake.lakepin("index", "create", "robots.plain", "--filter=frame_id")
    for restrictions, is_refused in [
        (MASK, True),
        ({"required-row-filter": False}, True),
        ({"required-row-filter": {"type": "not", "child": True}}, True),
        ({"of-a-later-release": True}, True),
        (None, False),
        ({}, False),
        ({"required-row-filter": None, "required-column-projections": []}, False),
        ({"required-row-filter": True}, False),
        ({"required-row-filter": {"type": "true"}}, False),
    ]:
        rest.read_restrictions["plain"] = restrictions
        done = lake.lakepin("index", "status", "robots.plain", check=not is_refused)
        assert ("read-restrictions" in done.stderr) == is_refused, restrictions


def test_nodes_stop_serving_a_table_while_it_is_restricted(lake, rest):
    rest.gives_etags = True
    service = Service(lake)
    table, other = (lake.create_table(f"robots.{it}", frames(0, 10)) for it in ("masked", "open"))
    for one in table, other:
        service.index(one, "--filter=frame_id")
    first = service.search(table, limit=1)
    requests = [{}, {"snapshot": {"exact": first["snapshot"]["id"]}}]

    def outcome(node, request):
        try:
            return len(service.search(table, node, limit=1, **request)["hits"])
        except Refused as refused:
            return refused.code, "read-restrictions" in refused.message

    def outcomes(asked):
        return {outcome(node, request) for node in service.nodes for request in asked}

    with_cursor = [*requests, {"cursor": first["next_cursor"]}]
    assert outcomes(with_cursor) == {1}
    rest.read_restrictions["masked"] = MASK
    eventually(lambda: outcomes(with_cursor) == {("forbidden", True)})
    other.append(frames(10, 10))
    service.catch_up(other)

    rest.read_restrictions["masked"] = {}
    eventually(lambda: outcomes(requests) == {1})
    table.append(frames(10, 10))
    service.catch_up(table)


def test_no_cursor_outlasts_the_right_to_load_its_table(lake, rest, monkeypatch):
    service, table = Service(lake), lake.create_table("robots.withdrawn", frames(0, 10))
    service.index(table, "--filter=frame_id")
    cursor, load = service.search(table, limit=1)["next_cursor"], lake.catalog.load_table

    def refuse(name):
        if "withdrawn" in str(name):
            raise ForbiddenError("no longer")
        return load(name)

    def codes():
        return {outcome(service, table, node=it, limit=1, cursor=cursor) for it in service.nodes}

    assert codes() == {"ok"}
    with monkeypatch.context() as patch:
        patch.setattr(lake.catalog, "load_table", refuse)
        eventually(lambda: "ok" not in codes())
    eventually(lambda: codes() == {"ok"})
