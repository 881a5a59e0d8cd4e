"""Spreads the tests over pytest's workers, so that all of them finish at about the same time.

Tests of one module that share a fixture form one unit, which runs in order on one worker. Every
other test is a unit of its own. The longest units start first, by the seconds in `durations.json`,
which `pytest --record-durations` writes again. Modules that keep cores busy run only on those that
`TEST_BUSY_CORES` lists, which leaves the others to tests that have deadlines.
"""

import json
import os
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
# A new test may be a long one, so it should not come last.
UNKNOWN_SECONDS = 60
ALL_CORES = os.sched_getaffinity(0)
BUSY_CORES = json.loads(f"[{os.environ.get('TEST_BUSY_CORES', '')}]") or ALL_CORES
BUSY_MODULES = {
    "test_crowded_vectors",
    "test_exports",
    "test_hard_vectors",
    "test_main_job",
    "test_mixed_cells",
    "test_real_data",
    "test_real_frames",
    "test_spark",
    "test_weak_hits",
    "test_within",
}


def unit_of(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    shares = any(overrides[-1].scope in ("class", "module") for overrides in definitions)
    return item.nodeid.partition("::")[0] if shares else item.nodeid


def without_parameters(unit):
    return unit.partition("[")[0]


class Schedule:
    """The plugin of a worker."""

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        seconds = json.loads(DURATIONS.read_text())
        for item in items:
            item.user_properties.append(("unit", unit := unit_of(item)))
            if unit != item.nodeid:
                item.add_marker(pytest.mark.xdist_group(unit))
        items.sort(key=lambda it: -seconds.get(without_parameters(unit_of(it)), UNKNOWN_SECONDS))

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item):
        os.sched_setaffinity(0, BUSY_CORES if item.path.stem in BUSY_MODULES else ALL_CORES)


class Recorder:
    """The plugin that writes `durations.json`. A test's longest case stands for all its cases."""

    def __init__(self):
        self.seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[dict(report.user_properties)["unit"]] += report.duration

    def pytest_sessionfinish(self):
        rising = reversed(self.seconds.most_common())
        longest = {without_parameters(unit): round(seconds) for unit, seconds in rising}
        DURATIONS.write_text(json.dumps(longest, indent=0, sort_keys=True) + "\n")
