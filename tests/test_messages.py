"""Errors name their cause, and give no remedy that cannot work."""

import pytest
from harness import Lake, Service
from harness.small import indexed, refusal, rows


@pytest.fixture(scope="module")
def table(service):
    return indexed(service, "said.frames", rows(range(60_000)))


@pytest.mark.parametrize("part", [{"filter": "ep IS NULL"}, {"aggregates": {"n": "count(ep)"}}])
def test_a_joins_alias_gets_no_advice_to_index_it(service, table, part):
    """B653."""
    join = {"ep": {"table": "said.frames", "on": ["id"]}}
    said = refusal(service, table, join=join, **part)
    assert "`ep.id`" in said
    assert "index alter" not in said


@pytest.mark.parametrize("sql", ["id IN (1, 2", "id > 1 AND", "id BETWEEN 1", "(id = 1"])
def test_a_filter_that_ends_too_early_names_a_position(service, table, sql):
    """B766."""
    assert f"Column: {len(sql) + 1}" in refusal(service, table, filter=sql)


def test_a_late_query_of_the_heavy_lane_names_a_stage(lake, table):
    """B766."""
    with Service(lake, nodes=1, indexers=0, memory="0", disk="0", AWS_ACCESS_KEY_ID="late") as own:
        own.catch_up(table)
        lake.store(
            "faults", [{"fault": "stall", "stall_ms": 3000, "client": "late", "key": "/data/"}]
        )
        try:
            said = refusal(own, table, limit=5000, select=["picture"], deadline_ms=1000)
        finally:
            lake.store("faults", [])
    assert "deadline_exceeded" in said
    assert "stage" in said


def test_keep_asks_for_no_retry_of_a_tag_from_before_the_index(tmp_path):
    """B653."""
    with Lake(tmp_path, commits=False) as lake:
        table = lake.create_table("db.frames", rows([1]))
        table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "paper").commit()
        table.append(rows([2]))
        Service(lake, nodes=0).index(table, "--filter=id")
        said = lake.lakepin("keep", "db.frames", "paper", check=False).stderr
        assert "older than the index" in said
        assert "try again" not in said
