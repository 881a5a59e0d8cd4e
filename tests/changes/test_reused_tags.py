"""A tag gets the definition that serves its snapshot, whatever its name has stood for."""

import pyarrow as pa
import pytest
from changes.catalogs import NAME, await_a_look, copy_catalog
from formats.histories import towels
from harness import eventually, known_bug


@pytest.mark.parametrize(
    "past",
    ["none", *(pytest.param(it, marks=known_bug("W90")) for it in ("released", "a clone's"))],
)
def test_an_engines_tag_after_an_alter_has_the_new_definition(own_service, past):
    service = own_service(nodes=1)
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes")
    if past == "released":
        lake.lakepin("keep", NAME, "paper")
        lake.lakepin("keep", NAME, "paper", "--release")
    if past == "a clone's":
        lake.lakepin("keep", NAME, "paper", f"--catalog={copy_catalog(lake, 'catalog', 'clone')}")
    await_a_look(lake)
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    eventually(lambda: towels(service) == 2)
    head = table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, "paper").commit()
    assert towels(service, ref="paper") == 2
