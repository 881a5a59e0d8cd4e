"""One long run, with a summary of its record and its verdict."""

from collections import Counter

import orjson
from history.record import read

from .checker.verdict import judge
from .plants import PLANTS, is_caught, specimens_in
from .recorder.run import record


def run_and_check(parent, settings):
    mode = "" if settings.commits else "-without-commits"
    folder = parent / f"{settings.catalog}-{settings.trouble}-{settings.seed}{mode}"
    if not folder.exists():
        record(folder, settings)
    verdict, events = judge(folder, processes=3), list(read(folder / "events.zst"))
    (folder / "breaches.json").write_bytes(orjson.dumps(verdict.breaches))
    specimens = specimens_in(folder)
    missed = [it for it in PLANTS if not is_caught(it, folder, events, specimens)]
    lines = [f"{folder.name}: {len(verdict.breaches)} breaches"]
    for event in ("fault", "step", "statement"):
        kinds = Counter(it["kind"] for it in events if it["event"] == event and not it.get("error"))
        lines.append(f"{kinds.total()} {event}s: {listed(kinds)}")
    lines.append(listed(verdict.tally.counts))
    lines.append("recall: " + listed({k: round(it, 3) for k, it in verdict.recalls().items()}))
    lines.append(f"of {len(PLANTS)} planted errors, not caught: {missed}")
    lines += [f"{it.promise.name}: {it.detail[:300]}" for it in verdict.breaches[:10]]
    print(*lines, sep="\n    ", flush=True)
    return not verdict.breaches and not missed


def listed(figures):
    return ", ".join(f"{name} {figure}" for name, figure in sorted(figures.items()))
