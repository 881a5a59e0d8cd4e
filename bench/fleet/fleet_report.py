"""Where the time of a `fleet_run.py` went. It takes the folder of logs of each machine."""

import csv
import json
import math
import statistics
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from common.deployment import Json

# A zone's loss may slow the queries of so many seconds.
GRACE_S = 3
# An indexer has ended its part of a step when it uses less of a core than this.
WORKING = 0.25
SPENT_ON = {
    "programs": ["user", "nice"],
    "kernel": ["system", "irq", "softirq"],
    "disk": ["iowait"],
    "host": ["steal"],
    "idle": ["idle"],
}
BYTES = ["sent", "disk_read", "disk_written"]


def lines(file: Path) -> list[Json]:
    return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


@dataclass
class Machine:
    folder: Path
    steps: dict[str, Json]
    samples: list[Json]

    @property
    def role(self) -> str:
        last = Counter(name for sample in self.samples for name in sample["programs"])
        if "create" in self.steps:
            return "driver"
        if "store" in last or "serve0" in last:
            return "stores" if "store" in last else "nodes"
        return "indexers" if "indexer" in self.samples[-1]["programs"] else "writers"

    def intervals(self, began: float, ended: float) -> list[tuple[Json, Json]]:
        within = [sample for sample in self.samples if began <= sample["time"] <= ended]
        return list(zip(within, within[1:], strict=False))

    def used(self, began: float, ended: float) -> dict[str, float]:
        """What each figure grew by. A program that starts again counts from zero."""
        used: dict[str, float] = defaultdict(float)
        for old, new in self.intervals(began, ended):
            used["seconds"] += new["time"] - old["time"]
            for name in BYTES:
                used[name] += new[name] - old[name]
            for name, states in SPENT_ON.items():
                used[name] += sum(new[state] - old[state] for state in states)
            for name, seconds in new["programs"].items():
                before = old["programs"].get(name, 0)
                used[name.rstrip("0123456789")] += seconds - (before if before <= seconds else 0)
        return used

    def finished(self, step: str, began: float, ended: float) -> float | None:
        if step not in ["index", "directory"]:
            return self.steps[step]["ended"] if step in self.steps else None

        def works(old: Json, new: Json) -> bool:
            seconds = new["programs"].get("indexer", 0) - old["programs"].get("indexer", 0)
            return bool(seconds > WORKING * (new["time"] - old["time"]))

        times = [new["time"] for old, new in self.intervals(began, ended) if works(old, new)]
        return max(times, default=None)


def percentile(values: list[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def spent(machines: list[Machine], began: float, ended: float) -> str:
    used: dict[str, float] = defaultdict(float)
    for machine in machines:
        for name, amount in machine.used(began, ended).items():
            used[name] += amount
    cores = sum(used[name] for name in SPENT_ON) or math.inf
    shares = [f"{name} {used[name] / cores:.0%}" for name in SPENT_ON]
    rates = [f"{name} {used[name] / (used['seconds'] or math.inf) / 1e6:.0f}" for name in BYTES]
    servers = [f"{name} {used[name] / cores:.0%}" for name in ["serve", "indexer", "gateway"]]
    return f"{', '.join(shares)}; of all, {', '.join(servers)}; MB/s each: {', '.join(rates)}"


def queries(step: str, driver: Machine, machines: list[Machine]) -> str | None:
    """The load's figures for one of its phases."""
    name, _, phase = step.partition(" ")
    file = driver.folder / f"{name}-times.csv"
    if phase not in ["steady", "lost", "returned"] or not file.exists():
        return None
    began, ended = driver.steps[step]["began"], driver.steps[step]["ended"]
    first, end = (round(it - driver.steps[f"{name} steady"]["began"]) for it in (began, ended))
    with file.open() as text:
        rows = [(int(at), math.inf if error else float(ms)) for at, ms, error in csv.reader(text)]
    times = [ms for second, ms in rows if first <= second < end]
    later = [ms for second, ms in rows if first + GRACE_S <= second < end]
    used = [machine.used(began, ended) for machine in machines]
    cores = sum(it["serve"] / it["seconds"] for it in used if it["seconds"])
    failed = times.count(math.inf)
    return (
        f"{len(times)} queries, {failed} failed, median {statistics.median(times):.0f} ms,"
        f" p99 {percentile(times, 99):.0f} ms and {percentile(later, 99):.0f} after {GRACE_S} s,"
        f" {1000 * cores * (end - first) / max(1, len(times) - failed):.1f} CPU ms an answer"
    )


def report(machines: list[Machine]) -> None:
    by_role = defaultdict(list)
    spans: dict[str, list[float]] = defaultdict(list)
    for machine in machines:
        by_role[machine.role].append(machine)
        for step, times in machine.steps.items():
            spans[step] += [times["began"], times["ended"]]
    for name in sorted({it.name for m in machines for it in m.folder.glob("*-commits.jsonl")}):
        commits = Counter(it["operation"] for m in machines for it in lines(m.folder / name))
        print(f"{name}: {', '.join(f'{count} {kind}' for kind, count in commits.items())}")
    start = min(spans["start"])
    for step, span in sorted(spans.items(), key=lambda it: min(it[1])):
        began, ended = min(span), max(span)
        if ended - began < 10 or step == "start":
            continue
        ends = {it.folder.name: it.finished(step, began, ended) for it in machines}
        times = {name: time - began for name, time in ends.items() if time}
        half, most = (percentile(list(times.values()) or [ended - began], it) for it in (50, 90))
        print(f"{step}, from second {began - start:.0f}:", end=" ")
        print(f"half {half:.0f} s, 90% {most:.0f} s, last {ended - began:.0f} s")
        if figures := queries(step, by_role["driver"][0], machines):
            print(f"  {figures}")
        for role, some in sorted(by_role.items()):
            print(f"  {len(some):3} {role:9}{spent(some, began, began + most)}")
        for machine in machines:
            if len(times) > 1 and times.get(machine.folder.name) == max(times.values()):
                print(f"  last, {machine.folder.name}: {spent([machine], began, ended)}")
                break


if __name__ == "__main__":
    report(
        [
            Machine(
                folder,
                {it["step"]: it for it in lines(folder / "steps.jsonl")},
                lines(folder / "usage.jsonl"),
            )
            for folder in map(Path, sys.argv[1:])
        ]
    )
