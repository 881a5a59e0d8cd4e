"""What cannot be done with a variant is refused for the true cause."""

import pytest
from harness import Refused, eventually
from harness.variants import table_of_variants

import lakepin

NAME = "odd.variants"


@pytest.fixture(scope="module")
def handle(lake, service):
    table_of_variants(lake, NAME)
    eventually(lambda: len(service.search(NAME)["hits"]) == 5)
    return lakepin.Client(service.urls).table(NAME)


def test_a_sound_file_with_a_shredded_variant_is_not_called_corrupt(service, handle):
    """B750."""
    cause = "type_mismatch: .* shredded variant, so leave it out of `select`$"
    with pytest.raises(Refused, match=cause):
        service.search(NAME, select=["*"])
    assert len(service.search(NAME, select=["id", "blank"])["hits"]) == 5


def test_a_variant_is_not_saved_as_a_struct(lake, handle):
    """B755."""
    with pytest.raises(lakepin.BadRequest, match="`blank` holds variants"):
        handle.mine(select=["id", "blank"]).to_iceberg("sets.variants", lake.catalog)
    assert not lake.catalog.table_exists("sets.variants")
