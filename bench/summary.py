#!/usr/bin/env python3
"""Prints a few short lines for each result in the files that `--out` wrote."""

import argparse
import json
from collections.abc import Iterator
from pathlib import Path

from deployment import Json
from peak import shown


def latency(figures: Json) -> str:
    errors = "".join(f" {code} {count}" for code, count in figures.get("errors", {}).items())
    return f"{shown(figures['p50_ms'], 0)}/{shown(figures['p99_ms'], 0)} ms{errors}"


def load_lines(report: Json, by_kind: bool) -> Iterator[str]:
    total, cost = report["all"], report["per_query"]
    recalls = [kind["recall"] for kind in report["kinds"].values() if kind["recall"] is not None]
    recall = min(recalls, default=None)
    yield (
        f"{total['count']} sent: {latency(total)}, cpu {shown(cost['cpu_ms'], 2)},"
        f" {shown(cost['store_requests'], 1)} reads, waves<={total['max_waves']},"
        f" wrong {total['wrong']}/{total['checked']}, recall>={shown(recall, 3)}"
    )
    for name in ("commit_to_searchable", "failures"):
        if report[name]["count"]:
            yield f"{name} {report[name]['count']}: {latency(report[name])}"
    for name, kind in report["kinds"].items() if by_kind else []:
        yield f" {name} {latency(kind)} r{shown(kind['recall'], 3)} w{shown(kind['waves'], 2)}"


def peak_lines(name: str, peak: Json) -> Iterator[str]:
    trials = [f"{trial['rate']}:{shown(trial['p99_ms'], 0)}" for trial in peak["trials"]]
    yield (
        f"{name} peak {peak['rate']}, cpu {shown(peak.get('cpu_ms'), 2)},"
        f" recall {shown(peak['recall'], 3)}; {' '.join(trials)}"
    )
    if "checked_run" in peak:
        yield from load_lines(peak["checked_run"], by_kind=False)
    if peak.get("tuning"):
        yield f"{peak['setting']['index']} {peak['setting']['nearest']}"


def tuning_lines(trials: list[Json]) -> Iterator[str]:
    """One line for each sweep, of probes:recall:CPU ms."""
    sweeps: dict[str, list[str]] = {}
    for trial in trials:
        name, probes = " ".join([trial["index"], *trial["nearest"]]), [*trial["nearest"].values()]
        point = f"{probes[0]}:{trial['recall']:.3f}:{trial['cpu_ms']:.0f}"
        sweeps.setdefault(name, []).append(point)
    return (f"{name} {' '.join(points)}" for name, points in sweeps.items())


def lines(result: Json, details: bool) -> Iterator[str]:
    index = result["index"]
    yield (
        f"# index {index['seconds']:.0f} s, {index['rows_per_cpu_second']:.0f} rows/CPU-s,"
        f" {index['segments']} segments, {index['index_share_of_raw_bytes']:.1%}"
    )
    for report in result.get("loads", []):
        yield from load_lines(report, details)
    if "commits" in result:
        yield f"{len(result['commits'])} commits, indexer {result['indexer_cpu_seconds']:.0f} CPU s"
    if "fault" in result:
        yield from load_lines(result["load"], by_kind=False)
        yield f"{result['fault']}: {'; '.join(map(latency, result['load']['nodes']))}"
    if memory := result.get("node_peak_memory_bytes"):
        yield f"peak MB {[round(size / 1e6) for size in memory]}"
    if "peak" in result:
        yield from peak_lines("lakepin", result["peak"])
    if "overload" in result:
        yield f"twice the peak: {result['overload_answered_rate']:.0f} answered a second"
        yield from load_lines(result["overload"], by_kind=False)
    for kind, pair in result.get("kinds", {}).items():
        yield from peak_lines(f"{kind} Lance", pair["lance"])
        yield from tuning_lines(pair["lance"]["tuning"]) if details else []
        yield from peak_lines(f"{kind} lakepin", pair["lakepin"])
    for name in ("first query ms", "rows per CPU-second"):
        if pair := result.get("figures", {}).get(name):
            yield f"{name}: {pair['lakepin']:.0f}, Lance {pair['lance']:.0f}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--details", action="store_true", help="each kind, and Lance's tuning")
    args = parser.parse_args()
    for file in args.files:
        for line in file.read_text().splitlines():
            print(*lines(json.loads(line), args.details), sep="\n")
