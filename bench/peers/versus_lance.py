"""lakepin and Lance on the same rows, queries, store and cores.
Needs `pip install pylance numpy pandas`."""

import argparse
import json
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from common import runner
from common.deployment import BUCKET, TABLE, VECTOR, Deployment, Json, answers, on_cores, say
from peers import lance_table
from peers.lance_load import Workers
from peers.lance_table import Setting
from serving.peak import LIGHT_RATE, find_peak, lakepin_peak, shown

# Lance has no search by example, so the combined query is the one with a raw vector.
COMBINED = "typical-values"
TUNING_QUERIES, HELD_OUT_QUERIES, ALL_QUERIES = 200, 200, 10_000
COLD_STARTS = 3
HEAVY_CPU_MS = 50

Result = TypeVar("Result")


def in_new_process(cores: set[int], function: Callable[..., Result], *arguments: Any) -> Result:
    context = multiprocessing.get_context("spawn")
    with on_cores(cores), ProcessPoolExecutor(1, mp_context=context) as pool:
        return pool.submit(function, *arguments).result()


def build_indexes(cores: set[int], version: int, candidates: list[str]) -> Json:
    """Each vector index gets a version of its own. The other indexes, which mostly use one core,
    are built beside the first."""

    def build(column: str, options: Json, version: int = version) -> Json:
        return in_new_process(cores, lance_table.build_index, version, column, options)

    vector = {}
    with ThreadPoolExecutor(2) as pool:
        wanted = lance_table.scalar_indexes()
        building = {name: pool.submit(build, name, wanted[name]) for name in wanted}
        for candidate in candidates:
            figures = build(VECTOR, lance_table.vector_index(candidate), version)
            scalar = {name: future.result() for name, future in building.items()}
            version = in_new_process(cores, lance_table.latest_version)
            vector[candidate] = figures | {"version": version}
    return {"scalar": scalar, "vector": vector}


def build_lance(deployment: Deployment, candidates: list[str]) -> Json:
    """Lance builds with no store delay, which can only lower its CPU time."""
    record = deployment.folder / f"lance-{'-'.join(candidates)}.json"
    if not record.exists():
        say("building the Lance table")
        files = sorted((deployment.folder / "store" / BUCKET / "robots/frames/data").iterdir())
        with deployment.fast_store():
            version = in_new_process(deployment.cores, lance_table.write, files)
            record.write_text(json.dumps(build_indexes(deployment.cores, version, candidates)))
    return dict(json.loads(record.read_text()))


def tuned(deployment: Deployment, kind: str, path: Path, built: Json) -> Json:
    """Writes the queries of one kind, and finds Lance's best setting for them and its recall."""
    record = path.with_suffix(f".{'-'.join(built['vector'])}.json")
    if record.exists():
        return dict(json.loads(record.read_text()))
    cores = deployment.cores | os.sched_getaffinity(0)
    versions = {index: figures["version"] for index, figures in built["vector"].items()}
    setting, recall = Setting(*next(iter(versions.items())), nearest={}), None
    trials: list[Json] = []
    solved = 0 if kind == "bm25" else TUNING_QUERIES + HELD_OUT_QUERIES
    with deployment.fast_store(), on_cores(cores):
        lines = deployment.run_sandbox("queries", kind=kind, count=ALL_QUERIES, answers=solved)
        path.write_bytes(lines)
        if solved:
            setting, trials = in_new_process(
                cores, lance_table.tune, versions, path, TUNING_QUERIES
            )
            held_out = slice(TUNING_QUERIES, solved)
            setting, recall = in_new_process(cores, lance_table.confirmed, setting, path, held_out)
    result = {"setting": vars(setting), "recall": recall, "tuning": trials}
    record.write_text(json.dumps(result))
    return result


def lance_peak(deployment: Deployment, tuning: Json, path: Path, seconds: int) -> Json:
    """Light queries get a process a core, which avoids Python's lock. Heavy ones would queue on
    their cores, so they get one process with all."""
    setting, cores = Setting(**tuning["setting"]), deployment.cores
    enough = [trial for trial in tuning["tuning"] if trial["recall"] >= lance_table.TUNING_RECALL]
    costs = [trial["cpu_ms"] for trial in enough]
    groups = [cores] if min(costs, default=0) > HEAVY_CPU_MS else [{core} for core in cores]
    with deployment.fast_store():
        workers = Workers(setting, path, groups)
    with workers:
        cpu_ms = workers.trial(LIGHT_RATE // 4, 1)["cpu_ms"]
        return find_peak(workers.trial, seconds, deployment.cores, cpu_ms)


def first_queries(
    deployment: Deployment, args: argparse.Namespace, setting: Setting, path: Path
) -> Json:
    """Medians over new processes. Nodes fill their caches before they are ready, so the query
    alone is timed on nodes that have none. Lance's start leaves out Python and its imports."""

    def answered_ms(query: Json, since: float) -> float:
        search = f"/v1/tables/{TABLE}/search"
        deployment.wait_for(lambda url: answers(url + search, "POST", query["request"]), nodes=1)
        elapsed_ms = (time.monotonic() - since) * 1e3
        deployment.stop_nodes()
        return elapsed_ms

    alone, from_start = [], []
    for number, query in enumerate(lance_table.read_queries(path, slice(COLD_STARTS))):
        theirs = in_new_process(deployment.cores, lance_table.first_query_ms, setting, path, number)
        deployment.start_nodes(args.nodes, cache_scale=0)
        alone.append((answered_ms(query, time.monotonic()), theirs[1]))
        started = deployment.launch_nodes(args.nodes, args.cache_scale)
        from_start.append((answered_ms(query, started), sum(theirs)))
    figures = {}
    for name, runs in {"first query ms": alone, "start and first query ms": from_start}.items():
        lakepin, lance = (sorted(map(round, times)) for times in zip(*runs, strict=True))
        say(f"{name}: lakepin {lakepin}, Lance {lance}")
        figures[name] = {"lakepin": statistics.median(lakepin), "lance": statistics.median(lance)}
    return figures


def compare_indexing(deployment: Deployment, built: Json, vector_index: str) -> Json:
    parts = [*built["scalar"].values(), built["vector"][vector_index]]
    ours = json.loads((deployment.folder / "index.json").read_text())["rows_per_cpu_second"]
    theirs = deployment.describe()["rows"] / sum(part["cpu_seconds"] for part in parts)
    return {"lakepin": ours, "lance": theirs}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    environment = deployment.environment("lance") | lance_table.ENVIRONMENT
    os.environ.clear()
    os.environ.update(environment)
    deployment.stop_nodes()
    built = build_lance(deployment, args.lance_indexes.split(","))
    kinds: Json = {}
    figures: Json = {}
    for kind in args.kinds:
        say(f"\n{kind}: Lance")
        path = deployment.folder / f"{kind}.jsonl"
        theirs = tuned(deployment, kind, path, built)
        setting = Setting(**theirs["setting"])
        say(f"setting {setting.index} {setting.nearest}, recall {shown(theirs['recall'], 3)}")
        if kind == COMBINED:
            figures |= first_queries(deployment, args, setting, path)
            figures["rows per CPU-second"] = compare_indexing(deployment, built, setting.index)
        theirs |= lance_peak(deployment, theirs, path, args.seconds)
        say(f"{kind}: lakepin")
        deployment.start_nodes(args.nodes, args.cache_scale)
        ours = lakepin_peak(deployment, args, kind)
        deployment.stop_nodes()
        kinds[kind] = {"lakepin": ours, "lance": theirs}
        for figure in ("rate", "cpu_ms", "recall"):
            figures[f"{kind} {figure}"] = {"lakepin": ours.get(figure), "lance": theirs.get(figure)}
    say(f"\n{f'on {len(args.cores)} cores':<28}{'lakepin':>12}{'Lance':>12}{'ratio':>8}")
    for name, pair in figures.items():
        ours, theirs = pair["lakepin"], pair["lance"]
        ratio = shown(ours / theirs if ours and theirs else None, 2)
        decimals = 3 if (theirs or 0) < 1 or name.endswith("cpu_ms") else 0
        say(f"{name:<28}{shown(ours, decimals):>12}{shown(theirs, decimals):>12}{ratio:>8}")
    return {"figures": figures, "kinds": kinds, "lance_indexes": built}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument(
        "--kinds", nargs="*", default=[COMBINED, "vector-new", "bm25"], help="none only builds"
    )
    parser.add_argument("--lance-indexes", default="sq,rq7", help="vector indexes to choose from")
    parser.set_defaults(seconds=10)
    runner.main(parser, scenario)
