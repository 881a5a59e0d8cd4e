"""Where each kind of query spends its work, from the nodes' own counts."""

import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from common.deployment import TABLE, Json, call
from costs.limits import Limits

KINDS = [
    "mix",
    "typical-like",
    "typical-values",
    "vector-own",
    "vector-new",
    "broad-filter",
    "narrow-filter",
    "correlated",
    "anti-correlated",
    "prompt",
    "time-window",
    "bm25",
    "key",
    "rare-prompt",
    "rare-like",
]
CLIENTS = 16
# A stage's figures, each with its title, unit and decimal places.
COLUMNS = {
    "rounds": ("rounds", 1, 1),
    "calls": ("calls", 1, 1),
    "call_bytes": ("their KB", 1e3, 1),
    "store_requests": ("reads", 1, 1),
    "store_bytes": ("their KB", 1e3, 0),
    "waves": ("waves", 1, 2),
    "entries": ("entries", 1, 0),
    "marks": ("marks", 1, 0),
    "cells": ("cells", 1, 0),
    "elapsed_ms": ("took ms", 1, 1),
    "search_ms": ("search", 1, 2),
    "cpu_ms": ("CPU ms", 1, 2),
    "coordinator_cpu_ms": ("+ coord.", 1, 2),
    "limit_ms": ("limit", 1, 2),
}


def chosen(kind: str) -> str | None:
    """The sandbox's `--kind`."""
    return None if kind == "mix" else kind


def explained(urls: list[str], queries: Iterable[bytes]) -> list[Json]:
    """Sends the lines of `sandbox queries`, and gives each answer's `explain`."""

    def ask(numbered: tuple[int, bytes]) -> Json:
        request = json.loads(numbered[1])["request"] | {"explain": True, "deadline_ms": 20_000}
        url = f"{urls[numbered[0] % len(urls)]}/v1/tables/{TABLE}/search"
        return dict(json.loads(call(url, "POST", request))["explain"])

    with ThreadPoolExecutor(CLIENTS) as clients:
        return list(clients.map(ask, enumerate(queries)))


def roofline(explains: list[Json], limits: Limits, cpu_ms: float) -> str:
    """Each stage's means a query, beside its limit. `cpu_ms` is what the nodes used for one."""
    stages: dict[str, Json] = defaultdict(lambda: dict.fromkeys(COLUMNS, 0.0))
    longest: dict[str, float] = defaultdict(float)
    for explain in explains:
        for stage in explain["stages"]:
            longest[stage["name"]] = max(longest[stage["name"]], stage["elapsed_ms"])
            for name, value in (stage | {"rounds": 1}).items():
                if name in COLUMNS:
                    stages[stage["name"]][name] += value / len(explains)
        for name, records in [("cells", "entries"), ("marks", "marks")]:
            if count := explain.get(f"{records}_scanned"):
                stages[name][records] += count / len(explains)
    for stage in stages.values():
        stage["limit_ms"] = limits.of_stage(stage)
    total = {name: sum(stage[name] for stage in stages.values()) for name in COLUMNS}
    total["coordinator_cpu_ms"] = statistics.mean(it["coordinator_cpu_ms"] for it in explains)
    counted_ms = total["cpu_ms"] + total["coordinator_cpu_ms"]

    def line(name: str, stage: Json) -> str:
        cells = (f"{stage[it] / unit:9.{digits}f}" for it, (_, unit, digits) in COLUMNS.items())
        over = (stage["cpu_ms"] + stage["coordinator_cpu_ms"]) / (stage["limit_ms"] or math.inf)
        return f"  {name:11}{''.join(cells)}{over:7.1f}x"

    return "\n".join(
        [
            f"  {'':11}{''.join(f'{title:>9}' for title, _, _ in COLUMNS.values())}",
            *(line(name, stage) for name, stage in [*stages.items(), ("all", total)]),
            f"  sockets, HTTP and the runtime take the other {cpu_ms - counted_ms:.2f} ms;"
            f" {statistics.mean(it['waves'] > 1 for it in explains):.1%} waited for several waves",
            f"  the longest took, in ms: {', '.join(f'{n} {ms:.0f}' for n, ms in longest.items())}",
        ]
    )


def per_query(counts: Counter[str], queries: int) -> str:
    return "".join(f", {count / queries:.0f} {name}" for name, count in sorted(counts.items()))
