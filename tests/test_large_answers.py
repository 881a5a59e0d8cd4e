"""A query that asks for very much is answered, or refused with the limit that it passes."""

import numpy as np
import pyarrow as pa
import pytest
from harness import Refused, Service, vectors


@pytest.fixture(scope="module")
def service(lake):
    return Service(lake, nodes=1, memory="16MiB", disk="16MiB")


@pytest.fixture(scope="module")
def pictures(lake, service):
    """Rows from 10,000 on hold 1 MiB each."""
    small = pa.table({"id": range(10_000), "picture": [b"-"] * 10_000})
    table = lake.create_table("large.pictures", small)
    for first in range(10_000, 10_300, 100):
        ids = range(first, first + 100)
        table.append(pa.table({"id": ids, "picture": [(b"%08d" % id) * 131_072 for id in ids]}))
    service.index(table, "--filter", "id")
    return table


def test_too_many_large_values_are_refused(service, pictures):
    with pytest.raises(Refused, match="256 MiB"):
        service.search(pictures, filter="id >= 10000", select=["picture"], limit=10_000)


def test_large_values_in_one_part_of_a_long_answer_are_served(service, pictures):
    hits = service.search(
        pictures, filter="id BETWEEN 50 AND 10049", select=["id", "picture"], limit=10_000
    )["hits"]
    assert sorted(hit["row"]["id"] for hit in hits) == list(range(50, 10_050))


@pytest.mark.parametrize("select", [["*"] * 10_001, ["a" * 5000]])
def test_an_endless_select_is_refused(service, pictures, select):
    with pytest.raises(Refused, match="at most"):
        service.search(pictures, select=select)


def test_an_exact_search_takes_several_passes_and_any_number_of_ties(lake, service):
    values = np.random.default_rng(0).standard_normal((110_000, 1024), dtype=np.float32)
    values[90_000:] = values[90_000]
    ids = np.arange(len(values))
    rows = pa.table({"id": ids, "kind": ids % 20, "embedding": vectors(values)})
    table = lake.create_table("large.vectors", rows)
    service.index(table, "--vector", "embedding", "--metric", "l2", "--filter", "kind")
    for query in (values[7] + 0.5, values[-1]):
        vector = {"values": query.tolist()}
        hits = service.search(table, vector=vector, exact=True, select=["id"])["hits"]
        distances = ((values - query) ** 2).sum(axis=1)
        assert [hit["score"] for hit in hits] == pytest.approx(np.sort(distances)[:10], rel=1e-4)
        leaders = service.search(table, vector=vector, exact=True, distinct_by="kind", select=[])
        best = np.sort(distances.reshape(-1, 20).min(axis=0))[:10]
        assert [hit["score"] for hit in leaders["hits"]] == pytest.approx(best, rel=1e-4)
        places = [(hit["score"], hit["file"], hit["position"]) for hit in hits]
        assert places == sorted(set(places))
