"""Decides where and when each test runs, so that all cores finish at about the same time.

Tests of one module that share a fixture form one unit, which runs in order in one process, unless
they are marked `apart`. Every other test is a unit of its own. The longest units start first, by
the seconds in `durations.json`, which `--record-durations` writes again. Most units share all
cores, on pytest's workers. Those marked `own_cores` judge lateness or refusals, so each gets cores
that no other unit has.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
SHARED, OWN = "shared cores", "own cores"
# A new test may be a long one, so it should not come last.
UNKNOWN_SECONDS = 60
DEFAULT_CORES = 3


def unit_of(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    shares = any(overrides[-1].scope in ("class", "module") for overrides in definitions)
    is_bound = shares and not item.get_closest_marker("apart")
    return item.nodeid.partition("::")[0] if is_bound else item.nodeid


def without_parameters(unit):
    return unit.partition("[")[0]


def longest_first(items, phase):
    seconds = json.loads(DURATIONS.read_text())[phase]
    return sorted(
        items, key=lambda it: -seconds.get(without_parameters(unit_of(it)), UNKNOWN_SECONDS)
    )


def record(seconds_by_unit, phase):
    """A test's longest case stands for all its cases."""
    rising = reversed(seconds_by_unit.most_common())
    longest = {without_parameters(unit): round(seconds) for unit, seconds in rising}
    phases = json.loads(DURATIONS.read_text()) | {phase: longest}
    DURATIONS.write_text(json.dumps(phases, indent=0, sort_keys=True) + "\n")


class SharedCores:
    """The plugin of a worker."""

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        for item in items:
            item.user_properties.append(("unit", unit := unit_of(item)))
            if unit != item.nodeid:
                item.add_marker(pytest.mark.xdist_group(unit))
        items[:] = longest_first(items, SHARED)


class Recorder:
    """The plugin that notes how long the workers' units took."""

    def __init__(self):
        self.seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[dict(report.user_properties)["unit"]] += report.duration

    def pytest_sessionfinish(self):
        record(self.seconds, SHARED)


def cores_wanted(item):
    mark = item.get_closest_marker("own_cores")
    return mark.args[0] if mark and mark.args else DEFAULT_CORES


def deal_cores(wishes, cores, run):
    """Calls `run(unit, its_cores)` for each unit in turn, once the cores that it wants are free.

    Yields the results as they come. A unit that wants more cores than there are gets all.
    """
    waiting, free, running = list(wishes), sorted(cores), {}
    with ThreadPoolExecutor(len(cores)) as threads:
        while waiting or running:
            while waiting and (count := min(wishes[waiting[0]], len(cores))) <= len(free):
                taken, free = free[:count], free[count:]
                running[threads.submit(run, waiting.pop(0), taken)] = taken
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                free = sorted(free + running.pop(ended))
                yield ended.result()


class OwnCores:
    """The plugin that gives each unit a pytest of its own. Each leaves its report in `folder`."""

    def __init__(self, config, folder):
        self.config, self.folder = config, folder.resolve()
        self.units, self.seconds = defaultdict(list), Counter()

    def pytest_runtestloop(self, session):
        if session.testsfailed or self.config.option.collectonly:
            return None
        self.folder.mkdir(parents=True, exist_ok=True)
        for item in longest_first(session.items, OWN):
            self.units[unit_of(item)].append(item)
        wishes = {unit: max(map(cores_wanted, items)) for unit, items in self.units.items()}
        for has_passed, output in deal_cores(wishes, os.sched_getaffinity(0), self.run):
            session.testsfailed += not has_passed
            print(output, flush=True)
        if self.config.option.record_durations:
            record(self.seconds, OWN)
        print(f"{session.testsfailed} of {len(wishes)} units failed on cores of their own")
        return True

    def run(self, unit, cores):
        """Whether the unit passed, and what to print. Its files stay only if it failed."""
        module = re.search(r"(\w+)\.py", unit)[1]
        files = self.folder / f"{[*self.units].index(unit)}-{module}"
        log, began = files.with_suffix(".log"), time.monotonic()
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable]
        command += ["-m", "pytest", "--quiet", f"--basetemp={files}", f"--junit-xml={files}.xml"]
        command += [item.nodeid for item in self.units[unit]]
        place = {"cwd": self.config.rootpath, "env": os.environ | {"PYTEST_ADDOPTS": ""}}
        with log.open("w") as output:
            status = subprocess.run(command, stdout=output, stderr=output, **place).returncode
        self.seconds[unit] = time.monotonic() - began
        if status == 0:
            shutil.rmtree(files, ignore_errors=True)
        return status == 0, f"{unit}, on {len(cores)} cores:\n{log.read_text(errors='replace')}"
