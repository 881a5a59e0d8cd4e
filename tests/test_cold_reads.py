"""With nothing cached, a query's dependent reads do not grow with the number of segments."""

import json

import numpy as np
import pytest
import requests
from harness import FRAME_INDEX, Oracle, Service, eventually, frames
from harness.service import answer_of

CONSENTS = True
VALUES = {"values": np.random.default_rng(1).normal(size=32).tolist()}
LIKE = {"like": "frame_id = 12345"}
RESTRICTIONS = {
    "nothing": {},
    "broad filter": {"filter": "reviewed"},
    "narrow filter": {"filter": "force > 2.5"},
    "time window": {"filter": "captured_at < TIMESTAMP '2027-01-15 08:01:00'"},
    "word and filter": {"text": {"query": "slipped"}, "filter": "model = 'v7' AND reviewed"},
    "phrase": {"text": {"query": '"the cup" OR lid -blue'}},
}


@pytest.fixture(scope="module")
def service(lake):
    return Service(lake, memory="0", disk="0")


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 20_000))
    table.append(frames(20_000, 20_000))
    table.delete("episode_id >= 700 AND model = 'v6'")
    service.index(table, *FRAME_INDEX, "--max-segment-rows=150")
    return table


@pytest.fixture(scope="module")
def oracle(table):
    return Oracle.of(table)


@pytest.mark.parametrize("restriction", RESTRICTIONS)
@pytest.mark.parametrize(
    ("ranking", "most_waves"),
    [
        pytest.param({}, 3, id="BM25 or none"),
        pytest.param({"vector": VALUES}, 3, id="vector"),
        pytest.param({"vector": VALUES, "count": True, "facets": ["model"]}, 3, id="facets"),
        pytest.param({"vector": VALUES, "distinct_by": "episode_id"}, 3, id="distinct"),
        pytest.param({"vector": LIKE}, 4, id="like"),
        pytest.param({"vector": LIKE, "distinct_by": "episode_id"}, 4, id="distinct like"),
        pytest.param({"order_by": "force DESC"}, 3, id="order_by"),
    ],
)
def test_waves_are_few(service, table, oracle, ranking, most_waves, restriction):
    request = ranking | RESTRICTIONS[restriction]
    answers = [service.search(table, **request, explain=True) for _ in range(5)]
    for answer in answers:
        oracle.check(request, answer)
    # The runs differ only where a stalled step lost its session, and so read again.
    explain = min((answer["explain"] for answer in answers), key=lambda explain: explain["waves"])
    assert explain["segments"] >= 250
    assert 1 <= explain["waves"] <= most_waves, [(s["name"], s["waves"]) for s in explain["stages"]]


@pytest.fixture(scope="module")
def ranked_table(lake, service):
    """It has too many rows to scan, so a vector search goes through the directory of cells."""
    table = lake.create_table("robots.ranked", frames(0, 240_000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=1000")
    for node in range(len(service.urls)):
        eventually(lambda node=node: service.status(table, node)["uncovered_segments"] == 0)
    return table, Oracle.of(table)


@pytest.mark.parametrize("restriction", [{}, {"filter": "reviewed"}, {"text": {"query": "-lid"}}])
@pytest.mark.parametrize(("by_example", "most_waves"), [(False, 3), (True, 4)])
def test_a_search_through_the_directory_takes_few_waves(
    service, ranked_table, restriction, by_example, most_waves
):
    table, oracle = ranked_table
    for row in oracle.where("embedding IS NOT NULL")[::40_000]:
        like = {"like": f"frame_id = {oracle.rows['frame_id'][row]}"}
        values = {"values": [float(value) for value in oracle.rows["embedding"][row]]}
        request = {"vector": like if by_example else values} | restriction
        answer = service.search(table, **request, explain=True)
        oracle.check(request, answer)
        explain = answer["explain"]
        assert explain["entries_scanned"] > 0
        assert explain["waves"] <= most_waves, [(s["name"], s["waves"]) for s in explain["stages"]]


def test_the_reads_that_explain_counts_reach_the_store(lake, service, table):
    request = {"vector": VALUES} | RESTRICTIONS["word and filter"]
    lake.store("reset")
    explain = service.search(table, **request, explain=True)["explain"]
    # The store also sees the reads of hedged calls and of the indexer.
    read = lake.store_stats()
    assert 0 < explain["store_requests"] <= read["requests"]
    assert 0 < explain["store_bytes"] <= read["bytes_read"]


def test_the_reference_mix_takes_three_waves_and_has_the_hits_of_warm_nodes(lake, service):
    name, columns = "robots.mix", ["--vector=embedding", "--metric=cosine", "--text=notes"]
    shape = ["--location=s3://lake/robots/mix", "--rows=400000", "--dimensions=64"]
    lake.lakepin("sandbox", "write", name, *shape)
    filters = "--filter=frame_id,episode_id,captured_at,model,reviewed,outcome,site,robot_id"
    lake.lakepin("index", "create", name, *columns, filters, "--max-segment-rows=2500", "--wait")
    warm = Service(lake, nodes=1, indexers=0)

    def search(url, request):
        request = request | {"explain": True, "deadline_ms": 60_000}
        return answer_of(requests.post(f"{url}/v1/tables/{name}/search", json=request))

    def queries(*flags):
        lines = lake.lakepin("sandbox", "queries", name, *flags).stdout.splitlines()
        return [json.loads(line)["request"] for line in lines]

    def is_served(url):
        status = answer_of(requests.get(f"{url}/v1/tables/{name}"))
        return status["uncovered_segments"] == 0 and status["rows"] == 400_000

    for url in service.urls + warm.urls:
        eventually(lambda url=url: is_served(url))

    def waves(number, request):
        answer = search(service.urls[number % len(service.urls)], request)
        assert answer["hits"] == search(warm.urls[0], request)["hits"], request
        scans = sum(stage["name"] == "scan" for stage in answer["explain"]["stages"])
        return answer["explain"]["waves"], scans

    mix = queries("--count=100") + queries("--count=40", "--kind=typical-like", "--query-seed=2")
    taken = [waves(number, request) for number, request in enumerate(mix)]
    assert sum(waves > 3 for waves, _ in taken) <= len(mix) // 100, taken
    # An example, two scans and the rows would be four waves.
    assert sum(scans > 1 for _, scans in taken[100:]) >= 3, taken
