"""With `allow_partial`, whatever can be read comes on some page."""

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from changes.checks import index_folder, index_objects
from harness import eventually
from harness.frames import vectors, walks

UNCACHED = {"memory": "0", "disk": "0"}


def refuse(lake, key):
    lake.store("faults", [{"fault": "forbidden", "key": key, "client": "^node$"}])


def of_two_commits(service, first, second, *index):
    """A table, the index files of its second commit by size, and that commit's data file."""
    table = service.lake.create_table("robots.frames", first)
    service.index(table, *index)
    # The first commit's directory must not count as the second's. A lone segment may get none.
    eventually(lambda: service.status(table)["uncovered_segments"] <= 1)
    folder, files = index_folder(service.lake, table), writer.locations(table)
    before = index_objects(folder)
    writer.append(table, second)
    service.catch_up(table)
    added = {path: size for path, size in index_objects(folder).items() if path not in before}
    [file] = writer.locations(table) - files
    return table, [path.name for path in sorted(added, key=added.get)], file.rpartition("/")[2]


def with_vectors(first, values):
    ids = np.arange(len(values))
    return pa.table({"id": first + ids, "episode": ids, "v": vectors(values.astype(np.float32))})


def test_a_skipped_segment_hides_no_other_row_within_a_distance(own_service):
    service, rng = own_service(nodes=1, **UNCACHED), np.random.default_rng(0)
    healthy, rest = np.split(walks(6000, rng), [590_000])
    commits = with_vectors(0, healthy), with_vectors(len(healthy), rest)
    table, (*_, segment), _ = of_two_commits(service, *commits, "--vector=v", "--filter=id")
    refuse(service.lake, segment)
    service.restart_node(0)
    for _ in range(5):
        query = healthy[rng.integers(len(healthy), size=2)].sum(axis=0)
        distances = 1 - healthy @ query / np.linalg.norm(query)
        vector = {
            "values": query.tolist(),
            "max_distance": float(np.partition(distances, 3000)[3000]),
        }
        answer = service.search(table, vector=vector, limit=5000, select=["id"], allow_partial=True)
        assert "next_cursor" not in answer and answer["skipped"]
        within = np.flatnonzero(distances < vector["max_distance"] - 1e-5)
        assert {hit["row"]["id"] for hit in answer["hits"]} >= {*within}


def test_a_partial_first_page_loses_no_group_on_the_pages_past_those_of_the_cursor(own_service):
    service, episodes, early = (
        own_service(nodes=1, **UNCACHED),
        np.arange(13_000),
        np.arange(30_000),
    )
    first = pa.table({"episode": episodes, "at": 100_000 + episodes})
    second = pa.table({"episode": episodes[-1] - early % 100, "at": early})
    table, added, _ = of_two_commits(service, first, second, "--filter=episode,at")
    refuse(service.lake, "|".join(added))
    request = {"order_by": "at", "distinct_by": "episode", "limit": 3000, "allow_partial": True}
    pages = service.pages(table, **request)
    first_page = next(pages)
    assert first_page["skipped"]
    service.lake.store("faults", [])
    hits = [hit for page in [first_page, *pages] for hit in page["hits"]]
    assert sorted(hit["row"]["episode"] for hit in hits) == episodes.tolist()


@pytest.mark.parametrize("ranking", ["vector", "order_by"])
def test_a_group_is_shown_by_its_best_row_that_can_be_read(own_service, ranking):
    service, rng = own_service(nodes=1, **UNCACHED), np.random.default_rng(1)
    centres, query = rng.normal(size=(300, 16)), rng.normal(size=16)
    commits = with_vectors(0, centres), with_vectors(300, centres + 0.01 * query)
    table, _, file = of_two_commits(service, *commits, "--vector=v", "--filter=id,episode")
    refuse(service.lake, file)
    request = {ranking: {"values": query.tolist()} if ranking == "vector" else "id DESC"}
    pages = service.pages(table, **request, distinct_by="episode", limit=70, allow_partial=True)
    assert sorted(hit["row"]["id"] for page in pages for hit in page["hits"]) == [*range(300)]


def test_a_cold_search_by_an_example_skips_a_segment_that_does_not_hold_it(own_service):
    service, values = (
        own_service(nodes=1, **UNCACHED),
        np.random.default_rng(2).normal(size=(60_000, 16)),
    )
    commits = with_vectors(0, values[:40_000]), with_vectors(40_000, values[40_000:])
    index = ["--vector=v", "--filter=id,episode", "--max-segment-rows=10000"]
    table, (*_, segment), _ = of_two_commits(service, *commits, *index)
    refuse(service.lake, segment)
    request = {
        "vector": {"like": "id = 5"},
        "filter": "episode NOT BETWEEN 5000 AND 15000",
        "allow_partial": True,
    }
    answer = service.search(table, **request)
    assert len(answer["hits"]) == 10 and [it["segment"] for it in answer["skipped"]] == [segment]
