"""Times `mine` through HTTP, the CLI and Python, alone and beside the reference mix.
Needs `pip install ./clients/python numpy`."""

import argparse
import json
import random
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import mean, median

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import lakepin
from common import runner
from common.deployment import (
    VECTOR,
    Deployment,
    Json,
    call,
    cpu_seconds,
    flags,
    peak_memory_bytes,
    say,
)
from serving.peak import shown

WINDOW = {"by": "episode_id", "order": "captured_at", "around": "2s"}
CHECKED_HITS, SEARCHES, PROBES = 2000, 3, 4
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def latency(figures: Json) -> str:
    errors = "".join(f" {code} {count}" for code, count in figures.get("errors", {}).items())
    return f"{shown(figures['p50_ms'], 0)}/{shown(figures['p99_ms'], 0)} ms{errors}"


def by_http(deployment: Deployment, asked: Json) -> pa.Table:
    search = {name: part for name, part in asked.items() if name not in ("like", "combine")}
    body = search | {"vector": {"like": asked["like"], "combine": asked["combine"]}}
    url = f"{random.choice(deployment.urls())}/v1/tables/{deployment.name}/mine"
    with DIRECT.open(url, json.dumps(body).encode()) as response:
        return pa.ipc.open_stream(response).read_all()


def by_cli(deployment: Deployment, asked: Json) -> pa.Table:
    path, window = deployment.folder / "mined.parquet", asked.get("window", {})
    plain = {name: part for name, part in asked.items() if name not in ("like", "window")}
    words = flags(**plain, url=random.choice(deployment.urls()), output=path)
    words += flags(window=window.get("around"), window_by=window.get("by"))
    words += flags(window_order=window.get("order")) + [f"--like={it}" for it in asked["like"]]
    command = [str(deployment.lakepin), "mine", deployment.name, *words]
    subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
    return pq.read_table(path, columns=["_score"])


def by_python(deployment: Deployment, asked: Json) -> pa.Table:
    return table_of(deployment).mine(**asked, progress=False).to_arrow()


WAYS: dict[str, Callable[[Deployment, Json], pa.Table]] = {
    "http": by_http,
    "cli": by_cli,
    "python": by_python,
}


def table_of(deployment: Deployment) -> lakepin.Table:
    return lakepin.Client(deployment.urls()).table(deployment.name)


def costs(deployment: Deployment, ask: Callable[[], pa.Table]) -> Json:
    def cpu_s() -> float:
        return sum(cpu_seconds(node.process.pid) for node in deployment.nodes)

    call(f"{deployment.store_url}/_reset", "POST")
    began, cpu_began = time.monotonic(), cpu_s()
    rows = ask()
    figures = {"seconds": time.monotonic() - began, "CPU s": cpu_s() - cpu_began}
    reads = json.loads(call(f"{deployment.store_url}/_stats?client=^query$"))
    figures |= {"store requests": reads["requests"], "store MB": reads["bytes_read"] / 1e6}
    return figures | {"hits": len(rows) - rows["_score"].null_count, "rows": len(rows)}


def stages(deployment: Deployment, asked: Json) -> Json:
    """Where the time goes. It also checks some hits' separation, and compares them with `exact`."""
    mined = table_of(deployment).mine(**asked, explain=True, progress=False)
    by_name = defaultdict[str, Json](lambda: defaultdict(float))
    for stage in (mined.explain or {})["stages"]:
        by_name[stage["name"]]["steps"] += 1
        for part in ("elapsed_ms", "cpu_ms", "coordinator_cpu_ms", "store_requests", "call_bytes"):
            by_name[stage["name"]][part] += stage[part]
    for name, sums in by_name.items():
        say(f"  {name:<11}" + ", ".join(f"{value:,.0f} {part}" for part, value in sums.items()))
    return dict(by_name)


def check(deployment: Deployment, asked: Json) -> Json:
    """No two of a sample of the hits are too near, and the hits are nearly those of `exact`."""
    asked = asked | {"window": None, "select": ["frame_id", VECTOR], "progress": False}
    rows, exact = (table_of(deployment).mine(**asked, exact=it).to_arrow() for it in (False, True))
    ids = rows["frame_id"].to_numpy()
    vectors = np.stack(rows[VECTOR].take(np.argsort(ids)[:CHECKED_HITS]).to_numpy()).astype(float)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    least = (1 - vectors @ vectors.T)[np.triu_indices(len(vectors), 1)].min()
    if least < asked["min_separation"] - 1e-9:
        raise RuntimeError(f"two hits lie only {least} apart")
    shared = np.isin(exact["frame_id"].to_numpy(), ids).mean()
    say(f"  {shared:.4%} of the exact hits, and the nearest two of a sample lie {least:.5f} apart")
    return {"share_of_exact": shared}


def nearest_searches(deployment: Deployment, examples: Callable[[], list[str]]) -> Json:
    """The cost and the recall of ordinary searches by the nearest example."""
    table, results = table_of(deployment), {}
    for limit in (10, 1000, 10_000):
        runs = []
        for _ in range(SEARCHES):
            asked: Json = {"like": examples(), "combine": "nearest", "limit": limit}
            found = table.search(**asked, explain=True, deadline_ms=60_000)
            last = table.mine(**asked, exact=True, progress=False).to_arrow()["_score"][-1].as_py()
            recall = (found.to_arrow()["_score"].to_numpy() <= last).mean()
            runs.append((found.explain or {}) | {"recall": recall})
        results[limit] = {
            it: mean(run[it] for run in runs) for it in ("elapsed_ms", "cpu_ms", "recall")
        }
        say(
            f"a search for {limit:,}: "
            + ", ".join(f"{n:,.3f} {it}" for it, n in results[limit].items())
        )
    return {"searches": results}


def read_times_ms(deployment: Deployment, seconds: float) -> list[float]:
    """Reads a few bytes again and again, to tell the store's queue from the nodes'."""
    root = deployment.folder / "store"
    url = f"{deployment.store_url}/{next(root.rglob('*.parquet')).relative_to(root)}"
    request, times = urllib.request.Request(url, headers={"Range": "bytes=0-4095"}), []
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        DIRECT.open(request).read()
        times.append((time.monotonic() - began) * 1e3)
    return times


def beside_the_mix(
    deployment: Deployment, args: argparse.Namespace, ask: Callable[[], Json]
) -> Json:
    """One client mines without a pause while the mix is measured."""
    settings = {"rate": args.rate, "check": args.check, "duration": f"{args.seconds}s"}
    alone, runs = deployment.load(True, **settings, warm_up="2s")["all"], []

    def mine_on() -> None:
        end = time.monotonic() + args.seconds
        while time.monotonic() < end:
            runs.append(ask())

    with ThreadPoolExecutor() as pool, deployment.loading(True, **settings, warm_up="2s") as report:
        probes = [pool.submit(read_times_ms, deployment, args.seconds) for _ in range(PROBES)]
        mine_on()
    reads = [took for probe in probes for took in probe.result()]
    say(f"  a small read of the store beside mining: a p99 of {np.percentile(reads, 99):.0f} ms")
    for name, mix in [("alone", alone), ("beside mining", report["all"])]:
        say(f"  the mix {name}: p50 and p99 of {latency(mix)}")
    say(f"  mining beside the mix: {', '.join(format(run['seconds'], '.1f') for run in runs)} s")
    return {"alone": alone, "beside": report["all"], "runs": runs}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    rng, rows, results = random.Random(args.seed), int(deployment.describe()["rows"]), {}
    deployment.load(True, rate=args.rate or 100, check=0, duration="1s", warm_up=f"{args.warm_up}s")

    def examples() -> list[str]:
        return [f"frame_id = {it}" for it in rng.sample(range(rows), args.examples)]

    for separation in args.min_separation:

        def request(separation: float = separation) -> Json:
            asked = {"like": examples(), "combine": "nearest", "limit": args.limit}
            return (
                asked | {"min_separation": separation} | ({"window": WINDOW} if args.window else {})
            )

        def run(way: str) -> Json:
            return costs(deployment, partial(WAYS[way], deployment, request()))

        say(f"{args.limit:,} hits at least {separation} apart, for {args.examples} examples")
        turns = [{way: run(way) for way in args.ways} for _ in range(args.rounds)]
        for way in args.ways:
            seconds = ", ".join(f"{turn[way]['seconds']:.1f}" for turn in turns)
            medians = {unit: median(turn[way][unit] for turn in turns) for unit in turns[0][way]}
            say(
                f"  {way:<7}{seconds} s; medians: "
                + ", ".join(f"{n:,.1f} {it}" for it, n in medians.items())
            )
        result = results[str(separation)] = {"runs": turns, "stages": stages(deployment, request())}
        if args.check:
            result |= check(deployment, request())
        if args.rate:
            result["mix"] = beside_the_mix(deployment, args, partial(run, args.ways[0]))
    peak = max(peak_memory_bytes(node.process.pid) for node in deployment.nodes)
    say(f"peak memory of a node: {peak >> 20} MiB")
    searches = nearest_searches(deployment, examples) if args.check else {}
    return {"separations": results, "peak_memory_bytes": peak} | searches


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--limit", type=int, default=50_000, help="the hits to keep")
    add("--min-separation", type=float, nargs="+", default=[0.02], help="each is timed in turn")
    add("--examples", type=int, default=20, help="new ones for each run")
    add("--window", action="store_true", help="add the frames within 2 s of each hit")
    add("--ways", nargs="+", choices=WAYS, default=list(WAYS), help="the interfaces to time")
    add("--rounds", type=int, default=3, help="times that each way is timed, in turn")
    add("--rate", type=int, default=800, help="of the reference mix, or 0 to mine only alone")
    parser.set_defaults(warm_up=10, seconds=20)
    runner.main(parser, scenario)
