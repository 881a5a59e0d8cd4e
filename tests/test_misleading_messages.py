"""Refusals name their cause, and give no advice that does not help (B230)."""

import numpy as np
import pyarrow as pa
import pytest
from harness import Refused, vectors


@pytest.fixture(scope="module")
def table(lake, service):
    ids = np.arange(40)
    rows = {"id": ids, "at": (ids / 15).astype(np.float32), "force": ids * 1.0, "goal": ids * 2.0}
    rows |= {"embedding": vectors(np.eye(40, dtype="f4")), "action": vectors(np.ones((40, 7)))}
    table = lake.create_table("robots.frames", pa.table(rows | {"patches": [[[1.0]]] * 40}))
    service.index(table, "--vector=embedding", "--filter=id,at,force,goal")
    service.index(lake.create_table("robots.labels", pa.table({"id": [1]})), "--filter=id")
    return table


@pytest.mark.parametrize(
    ("asked", "said", "unsaid"),
    [
        ({"filter": "action[1:2] IS NULL"}, "takes one pair of brackets", "--add-filter"),
        ({"filter": "force - goal > 1"}, "a column of its own", "a date needs quotes"),
        ({"filter": "id > 2026-01-01"}, "a date needs quotes", "a column of its own"),
        ({"vector": {"like": '"at" = 2.0666667'}}, "'2.0666667'", "e-7"),
        ({"vector": {"like": ["id = 1"] * 101}}, "at most 100", "at line"),
        (
            {"filter": "id IN (SELECT id FROM robots.labels WHERE force > 1)"},
            "cannot name one of the searched table",
            "the table has",
        ),
    ],
)
def test_a_query(service, table, asked, said, unsaid):
    with pytest.raises(Refused) as refusal:
        service.search(table, **asked)
    assert said in refusal.value.message and unsaid not in refusal.value.message


@pytest.mark.parametrize("flag", ["--add-vector", "--add-text"])
def test_a_column_of_the_wrong_type(lake, table, flag):
    done = lake.lakepin("index", "alter", "robots.frames", f"{flag}=patches", check=False)
    assert done.returncode == 2 and "is list<list<double>>" in done.stderr
