"""Records a run under faults in a folder, unless that holds one, and checks it."""

import argparse
import json
import os
import sys
from collections import Counter
from dataclasses import asdict
from pathlib import Path

# Before numpy and the S3 clients load.
os.environ |= {"OPENBLAS_NUM_THREADS": "1", "AWS_EC2_METADATA_DISABLED": "true"}
sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))

from .check import check  # noqa: E402
from .record import read  # noqa: E402
from .run import Settings, record  # noqa: E402


def main():
    parser = argparse.ArgumentParser(prog="python -m history", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--checkers", type=int, default=8, help="processes that check the record")
    for name, default in asdict(Settings()).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    options = vars(parser.parse_args())
    folder, checkers = options.pop("folder").resolve(), options.pop("checkers")
    if not (folder / "events.zst").exists():
        record(folder, Settings(**options))
    report = check(folder, checkers)
    (folder / "violations.json").write_text(json.dumps(report.examples, indent=1))
    print(json.dumps(summary(folder, report), indent=1))
    if report.violations:
        sys.exit(f"promises were broken: {folder / 'violations.json'} has examples")


def summary(folder, report):
    events = list(read(folder / "events.zst"))
    faults = [event for event in events if event["event"] == "fault"]
    victims = Counter(f"{(f['target'] or '').split('-')[0]} {f['kind']}".strip() for f in faults)
    return {
        "faults by kind": dict(sorted(victims.items())),
        "table changes": Counter(event["kind"] for event in events if event["event"] == "change"),
        "recall": {kind: round(it.mean(), 4) for kind, it in sorted(report.recalls.items())},
        "outcomes": dict(report.outcomes.most_common()),
        "answers by kind": dict(report.kinds.most_common()),
        "answers by way": dict(report.ways.most_common()),
        "owed an answer": dict(report.owed.most_common()),
        "queries": report.outcomes.total() + report.violations.total(),
        "share answered": round(report.answered_share(), 3),
        "faults": len(faults),
        "snapshots that answered": len(report.snapshots),
        "oldest head served, in seconds": round(report.oldest_seconds, 1),
        "violations": report.violations,
    }


if __name__ == "__main__":
    main()
