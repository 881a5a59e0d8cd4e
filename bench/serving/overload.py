"""The reference mix beside a greedy client, at twice its peak, and on a store that stalls or
throttles. Throughout, each node's memory is capped at what docs/operations.md says to give it."""

import argparse
import http.client
import json
import random
import resource
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from common import runner
from common.deployment import MEMORY_SHARE, Deployment, Json, cpu_seconds, peak_memory_bytes, say
from serving.peak import lakepin_peak, shown

ALLOWANCE_BYTES, BYTES_A_ROW = 3 << 30, 11
# A greedy client waits this long after a refusal.
RETRY_S = 0.1
DIFFERENT_REQUESTS = 16


def export(table: Json) -> Json:
    start = random.randrange(table["rows"] // 2)
    return {"filter": f"frame_id > {start}", "select": ["*"], "limit": 10_000}


def exact(table: Json) -> Json:
    values = [random.gauss(0, 1) for _ in range(table["dimensions"])]
    return {"vector": {"values": values}, "exact": True}


def facets(_: Json) -> Json:
    columns = ["episode_id", "robot_id", "site"]
    return {"filter": f"frame_id > {random.randrange(1000)}", "facets": columns, "count": True}


def in_list(table: Json) -> Json:
    ids = ",".join(str(random.randrange(table["rows"])) for _ in range(400_000))
    return {"filter": f"frame_id IN ({ids})"}


GREEDY: dict[str, Callable[[Json], Json]] = {
    kind.__name__: kind for kind in (export, exact, facets, in_list)
}
STORE_FAULTS: dict[str, list[Json]] = {
    "stalls": [{"fault": "stall", "stall_ms": ms, "rate": 0.025} for ms in (1000, 2000)],
    "throttles": [{"fault": "unavailable", "rate": 0.1}],
    "throttles_all": [{"fault": "unavailable"}],
}
CONDITIONS = ["quiet", *GREEDY, *STORE_FAULTS, "twice"]


def hog(kind: str, table: Json, urls: list[str], headers: dict[str, str], seconds: int) -> Json:
    """Keeps a request under way on each of `urls`. Returns how many ended with each status."""
    requests = [GREEDY[kind](table) | {"deadline_ms": 60_000} for _ in range(DIFFERENT_REQUESTS)]
    bodies, end = [json.dumps(it).encode() for it in requests], time.monotonic() + seconds

    def converse(url: str) -> Counter[str]:
        _, _, host, path = url.split("/", 3)
        statuses, buffer = Counter[str](), bytearray(1 << 20)
        connection = http.client.HTTPConnection(host)
        while (left := end - time.monotonic()) > 0:
            try:
                connection.request("POST", f"/{path}", random.choice(bodies), headers)
                connection.sock.settimeout(left)
                response = connection.getresponse()
                while response.readinto(buffer):
                    pass
                status = str(response.status)
            except TimeoutError:
                break
            except (OSError, http.client.HTTPException):
                connection.close()
                status = "no reply"
            statuses[status] += 1
            time.sleep(0 if status == "200" else RETRY_S)
        connection.close()
        return statuses

    with ThreadPoolExecutor(len(urls)) as threads:
        return dict(sum(threads.map(converse, urls), Counter[str]()))


def beside_greedy(deployment: Deployment, args: argparse.Namespace, kind: str) -> Json:
    """The greedy client starts with the load's warm-up, and the two end together."""
    urls = [f"{node.url}/v1/tables/{deployment.name}/search" for node in deployment.nodes]
    urls = [urls[number % len(urls)] for number in range(args.connections)]
    headers = {} if args.unnamed else {"X-Lakepin-Client": "greedy"}
    with ProcessPoolExecutor(1) as process:
        seconds = args.seconds + 3
        greedy = process.submit(hog, kind, deployment.describe(), urls, headers, seconds)
        return ordinary(deployment, args, warm_up="3s") | {"greedy": greedy.result()}


def ordinary(deployment: Deployment, args: argparse.Namespace, **changes: object) -> Json:
    settings = {"rate": args.rate, "check": args.check, "duration": f"{args.seconds}s"}
    report = deployment.load(True, **{"warm_up": "1s"} | settings | changes)
    failed = sum(report["all"]["errors"].values())
    return {"load": report, "answered_rate": (report["all"]["count"] - failed) / args.seconds}


@contextmanager
def store_faults(deployment: Deployment, rules: list[Json]) -> Iterator[None]:
    def post(rules: list[Json]) -> None:
        with closing(http.client.HTTPConnection(deployment.store_url.split("/")[2])) as store:
            store.request("POST", "/_faults", json.dumps(rules))
            if (response := store.getresponse()).status >= 300:
                raise RuntimeError(f"the store refused the faults: {response.read()!r}")

    post([rule | {"methods": ["GET"], "client": "^query$"} for rule in rules])
    yield
    post([])


def under(condition: str, deployment: Deployment, args: argparse.Namespace) -> Json:
    if condition in GREEDY:
        return beside_greedy(deployment, args, condition)
    if condition == "twice":
        peak = args.peak or lakepin_peak(deployment, args, None)["rate"]
        return ordinary(deployment, args, rate=2 * peak, warm_up="0s") | {"peak_rate": peak}
    with store_faults(deployment, STORE_FAULTS.get(condition, [])):
        return ordinary(deployment, args)


def summary(result: Json) -> str:
    load = result["load"]
    parts = [f"{result['answered_rate']:.0f} q/s answered, p99 {shown(load['all']['p99_ms'], 0)}"]
    if "peak_rate" in result:
        parts.append(f"peak {result['peak_rate']} q/s")
    if errors := load["all"]["errors"]:
        parts.append(f"failed {errors} within {shown(load['failures']['p99_ms'], 0)} ms")
    if "greedy" in result:
        parts.append(f"greedy got {result['greedy']}")
    else:
        parts.append(f"{shown(load['per_query']['store_requests'], 1)} store reads a query")
    parts.append(f"{result['cores_busy']:.1f} cores, {result['peak_memory_bytes'] >> 20} MiB")
    return "; ".join(parts)


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    pids, results = [node.process.pid for node in deployment.nodes], {}
    cached = deployment.indexed_bytes("parquet_bytes") * args.cache_scale * MEMORY_SHARE
    cap = int((cached + BYTES_A_ROW * deployment.describe()["rows"]) / len(pids)) + ALLOWANCE_BYTES
    for pid in pids if not args.uncapped else []:
        resource.prlimit(pid, resource.RLIMIT_DATA, (cap, cap))
    ordinary(deployment, args, check=0, warm_up=f"{args.warm_up}s", duration="1s")
    for condition in args.conditions:
        for pid in pids:
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        started, cpu_before = time.monotonic(), sum(map(cpu_seconds, pids))
        result = under(condition, deployment, args)
        deployment.check_servers()
        cpu_s = sum(map(cpu_seconds, pids)) - cpu_before
        result["cores_busy"] = cpu_s / (time.monotonic() - started)
        result["peak_memory_bytes"] = max(map(peak_memory_bytes, pids))
        say(f"{condition}: {summary(result)}")
        results[condition] = result
    return {"memory_cap_bytes": None if args.uncapped else cap, "conditions": results}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS, help="in turn")
    add("--rate", type=int, default=800, help="ordinary queries a second")
    add("--connections", type=int, default=256, help="of the greedy client")
    add("--unnamed", action="store_true", help="nodes cannot tell the greedy client from the rest")
    add("--peak", type=int, help="the peak rate, if it need not be searched for")
    add("--uncapped", action="store_true", help="leave the nodes' memory unlimited")
    parser.set_defaults(seconds=15, check=0, stores=1)
    runner.main(parser, scenario)
