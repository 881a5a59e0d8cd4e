"""A query that names no column never moves to another by itself."""

import pyarrow as pa
import pytest
from harness import Refused, eventually
from pyiceberg.types import FloatType, ListType, StringType

KINDS = {
    "vector": (pa.array([[1, 0]], pa.list_(pa.float32())), {"values": [1, 0]}),
    "text": (pa.array(["cup"]), {"query": "cup"}),
}
TYPES = {"vector": ListType(0, FloatType(), element_required=False), "text": StringType()}


@pytest.fixture(params=KINDS)
def kind(request):
    return request.param


@pytest.fixture
def table(lake, service, name, kind):
    table = lake.create_table(name, pa.table({"id": [0]} | dict.fromkeys("abc", KINDS[kind][0])))
    service.index(table, f"--{kind}=a,b", "--filter=id")
    return table


def default_among(columns, service, table, kind):
    """The column that a query gets, once the node serves these."""

    def served():
        return "".join(it["column"] for it in service.status(table)["index"][kind])

    eventually(lambda: served() == columns)
    query = KINDS[kind][1]
    service.search(table, 0, **{kind: query | {"column": columns[0]}})
    try:
        reading = service.search(table, 0, **{kind: query})["reading"]
    except Refused as refused:
        assert refused.code == "bad_request" and f"name one of `{columns[0]}`" in refused.message
        return None
    return table.refresh().schema().find_column_name(reading[kind][0]["field"])


def test_only_the_operator_replaces_a_default_that_was_removed(lake, service, name, table, kind):
    lake.lakepin("keep", name, "paper")
    for flags, columns, default in [
        (["--remove=a"], "b", None),
        ([f"--add-{kind}=c"], "bc", None),
        ([f"--{kind}=c,b"], "cb", "c"),
        ([f"--{kind}=a,b,c"], "cab", "c"),
        (["--remove=a,b"], "c", "c"),
        (["--remove=c", f"--add-{kind}=b"], "b", None),
    ]:
        lake.lakepin("index", "alter", name, *flags, "--wait")
        assert default_among(columns, service, table, kind) == default, flags
    assert "makes b the default" in lake.lakepin("index", "alter", name, f"--{kind}=b").stdout
    eventually(lambda: default_among("b", service, table, kind) == "b")
    kept = service.search(table, snapshot={"ref": "paper"}, **{kind: KINDS[kind][1]})
    assert kept["reading"][kind][0]["field"] == table.schema().find_field("a").field_id


def test_a_default_that_the_table_drops_passes_only_to_its_namesake(
    lake, service, name, table, kind
):
    table.update_schema().rename_column("a", "z").commit()
    assert default_among("zb", service, table, kind) == "z"
    table.update_schema().delete_column("z").commit()
    assert default_among("b", service, table, kind) is None
    lake.lakepin("index", "alter", name, f"--add-{kind}=c", "--wait")
    assert default_among("bc", service, table, kind) is None
    table.refresh().update_schema().add_column("z", TYPES[kind]).commit()
    assert default_among("zbc", service, table, kind) == "z"
