"""What a node tells Prometheus."""

from harness import FRAME_INDEX, Service, eventually, frames

CONSENTS = True
TABLE = '{table="robots.frames"}'


def metrics(service, node=0):
    lines = service.http.get(f"{service.urls[node]}/metrics").text.splitlines()
    samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
    return {name: float(value) for name, _, value in samples}


def samples(service, table, outcome, **query):
    """Sends a vector query, and counts the recall samples that have had `outcome`."""
    service.search(table, node=0, vector={"like": "frame_id = 1001"}, **query)
    name = f'lakepin_recall_samples_total{{table="robots.frames",outcome="{outcome}"}}'
    return metrics(service).get(name, 0)


def test_latency_lag_caches_reads_and_recall_are_reported(lake):
    table = lake.create_table("robots.frames", frames(0, 20_000))
    with Service(lake, nodes=2, LAKEPIN_RECALL_EVERY_MS="1") as service:
        service.index(table, *FRAME_INDEX)
        eventually(lambda: samples(service, table, "measured", filter="force > 0"), timeout=300)
        seen = metrics(service)
        assert seen[f"lakepin_recall_expected_total{TABLE}"] >= 10
        found = seen[f"lakepin_recall_found_total{TABLE}"]
        assert 0.9 <= found / seen[f"lakepin_recall_expected_total{TABLE}"] <= 1
        new_rows = seen[f"lakepin_recall_new_expected_total{TABLE}"]
        assert 0 < 0.9 * new_rows <= seen[f"lakepin_recall_new_found_total{TABLE}"] <= new_rows
        assert seen[f"lakepin_table_lag_seconds{TABLE}"] < 60
        assert seen[f"lakepin_table_rows{TABLE}"] == 20_000
        assert (
            seen["lakepin_query_seconds_count"] >= seen['lakepin_queries_total{outcome="ok"}'] > 0
        )
        # Either node may own the table's one segment, and only a repeat can hit its cache.
        samples(service, table, "measured", filter="force > 0")
        hits = 'lakepin_cache_hits_total{tier="memory"}'
        assert sum(metrics(service, node)[hits] for node in service.nodes) > 0

    with Service(lake, nodes=1, memory="0", disk="0", LAKEPIN_RECALL_EVERY_MS="1") as service:
        service.catch_up(table)
        eventually(lambda: samples(service, table, "too_large"), timeout=300)
        seen = metrics(service)
        assert seen[f"lakepin_recall_expected_total{TABLE}"] == 0
        assert seen['lakepin_queries_total{outcome="deadline_exceeded"}'] == 0
        assert seen["lakepin_index_reads_total"] > 0 and seen["lakepin_data_read_bytes_total"] > 0

        lake.lakepin("index", "drop", "robots.frames")
        eventually(lambda: f"lakepin_table_rows{TABLE}" not in metrics(service))


def test_recall_is_sampled_in_some_segments_of_a_table_that_is_too_large_to_search_whole(lake):
    table = lake.create_table("robots.large", frames(0, 40_000, 256))
    label = '{table="robots.large"}'
    # A quarter of this memory holds the signs of two fifths of the rows.
    with Service(lake, nodes=1, memory="2MiB", LAKEPIN_RECALL_EVERY_MS="1") as service:
        service.index(table, *FRAME_INDEX, "--max-segment-rows=2000")

        def expected():
            service.search(table, vector={"like": "frame_id = 1001"}, limit=100, select=[])
            return metrics(service)[f"lakepin_recall_expected_total{label}"]

        count = eventually(expected, timeout=300)
        assert count < 100
        assert 0.8 * count <= metrics(service)[f"lakepin_recall_found_total{label}"]


def test_each_clients_cost_is_counted_and_the_names_are_bounded(lake):
    table = lake.create_table("robots.billed", frames(0, 2000))
    with Service(lake, nodes=1, memory="0", disk="0") as service:
        service.index(table, *FRAME_INDEX)

        def ask(client, **request):
            service.http.headers["X-Lakepin-Client"] = client
            service.search(table, **request)

        def of(name):
            start, seen = f'lakepin_client_{name}_total{{client="', metrics(service)
            return {it[len(start) : -2]: seen[it] for it in seen if it.startswith(start)}

        for _ in range(3):
            ask("ada", vector={"values": [1] * 32})
        ask('a "job"', limit=0, select=[])
        ada, job = "name ada", r"name a \"job\""
        eventually(lambda: [of("queries").get(it) for it in (ada, job, "others")] == [3, 1, 0])
        listed = service.http.get(f"{service.urls[0]}/v1/queries").json()["clients"]
        assert of("cpu_microseconds")[ada] > 0 and of("store_bytes")[job] == 0
        assert of("store_bytes")[ada] > 0
        for recent in (it for it in listed if it["client"] == ada and it["queries"] == 3):
            assert of("store_bytes")[ada] == recent["store_bytes"]
            assert abs(of("cpu_microseconds")[ada] - 1000 * recent["cpu_ms"]) <= 1

        for number in range(600):
            ask(f"job {number}", limit=0, select=[])
        ask("ada", limit=0)
        # The harness has asked from its address, so 497 names were left.
        eventually(lambda: [of("queries")[it] for it in (ada, "others")] == [4, 103])
        assert [len(of(it)) for it in ("queries", "cpu_microseconds", "store_bytes")] == [501] * 3


def test_names_that_differ_by_a_backslash_are_two_series(lake):
    """B656."""
    table = lake.create_table("robots.named", frames(0, 10))
    with Service(lake, nodes=1) as service:
        service.index(table, *FRAME_INDEX)
        for name in [r"a\b", r"a\\b"]:
            service.http.headers["X-Lakepin-Client"] = name
            service.search(table)
        series = [
            rf'lakepin_client_queries_total{{client="name a{it}b"}}' for it in [r"\\", r"\\\\"]
        ]
        eventually(lambda: [metrics(service).get(it) for it in series] == [1, 1])
