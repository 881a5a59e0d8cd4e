import os
from pathlib import Path

import pytest

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
# Each worker's idle BLAS threads would otherwise spin on every core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")
pytest.register_assert_rewrite("harness")

from harness import Lake, Service, kept_on_failure  # noqa: E402
from harness.outside import SKIPS_FAIL  # noqa: E402
from schedule import OwnCores, Recorder, SharedCores  # noqa: E402


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help="write tests/durations.json")
    parser.addoption(
        "--each-on-own-cores",
        type=Path,
        metavar="FOLDER",
        help="run the tests a few at a time on separate cores, with their reports in this folder",
    )


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(SharedCores())
    elif folder := config.option.each_on_own_cores:
        config.pluginmanager.register(OwnCores(config, folder))
    elif config.option.record_durations:
        config.pluginmanager.register(Recorder())


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if SKIPS_FAIL and reporter and reporter.stats.get("skipped"):
        reporter.write_line("\nERROR: tests were skipped, and LAKEPIN_TEST_NO_SKIPS is set")
        session.exitstatus = pytest.ExitCode.TESTS_FAILED


@pytest.fixture(scope="module")
def module_folder(request, tmp_path_factory):
    with kept_on_failure(tmp_path_factory.mktemp(request.path.stem), request.session) as folder:
        yield folder


@pytest.fixture(scope="module")
def lake(request, module_folder):
    """A store and a catalog for one module. If that `CONSENTS`, its indexes may make commits."""
    with Lake(module_folder, commits=getattr(request.module, "CONSENTS", False)) as lake:
        yield lake


@pytest.fixture(scope="module")
def service(lake):
    """Three query nodes and an indexer on the module's lake."""
    return Service(lake)


@pytest.fixture(scope="session")
def encoder():
    """sentence-transformers/all-MiniLM-L6-v2, from Hugging Face."""
    from encoder import Encoder

    try:
        return Encoder()
    except OSError as error:
        pytest.skip(f"the embedding model cannot be downloaded: {error}")


@pytest.fixture
def report_figure(record_property):
    """Prints a line at the end of the run."""
    return lambda line: record_property("figure", line)


def pytest_terminal_summary(terminalreporter):
    for report in terminalreporter.getreports("passed") + terminalreporter.getreports("failed"):
        for name, line in getattr(report, "user_properties", []):
            if name == "figure":
                terminalreporter.write_line(line)
