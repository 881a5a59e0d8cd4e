import os
import shutil

import pytest

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
pytest.register_assert_rewrite("harness")

from harness import Lake, Service  # noqa: E402
from harness.outside import SKIPS_FAIL  # noqa: E402


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if SKIPS_FAIL and reporter and reporter.stats.get("skipped"):
        reporter.write_line("\nERROR: tests were skipped, and LAKEPIN_TEST_NO_SKIPS is set")
        session.exitstatus = pytest.ExitCode.TESTS_FAILED


@pytest.fixture(scope="module")
def lake(request, tmp_path_factory):
    """A store and a catalog for one module. Their folder is kept if a test failed."""
    folder, failed_before = tmp_path_factory.mktemp("lake"), request.session.testsfailed
    with Lake(folder) as lake:
        yield lake
    if request.session.testsfailed == failed_before:
        shutil.rmtree(folder)


@pytest.fixture(scope="module")
def service(lake):
    """Three query nodes and an indexer on the module's lake."""
    return Service(lake)
