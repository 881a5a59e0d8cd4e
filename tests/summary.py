"""Lists what failed, from the folder with the logs and JUnit reports of `scripts/test`."""

import sys
from pathlib import Path
from xml.etree import ElementTree

from harness.outside import SKIPS_FAIL

# These lines may be all that is kept of a run.
CAUSE_CHARACTERS = 1500


def failures_in(report):
    for case in ElementTree.parse(report).iter("testcase"):
        for outcome in case:
            is_skip = outcome.get("type") == "pytest.skip"
            if outcome.tag in ("failure", "error") or (is_skip and SKIPS_FAIL):
                cause = outcome.get("message", outcome.get("type", "")).partition("\n")[0]
                name = f"{case.get('file', case.get('classname'))}::{case.get('name')}"
                yield f"{name} - {cause[:CAUSE_CHARACTERS]}"


def main(folder):
    reports = sorted([*folder.glob("*.xml"), *folder.glob("own_cores/*.xml")])
    failures = [it for report in reports for it in failures_in(report)]
    if (steps := folder / "failed-steps").exists():
        failures += [f"the step {it}, see {folder / it}.log" for it in steps.read_text().split()]
    print(f"\nThe logs and reports are in {folder}")
    print("\n".join(f"FAILED {it}" for it in failures) or "No test failed.")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
