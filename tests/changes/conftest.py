import uuid
from functools import partial

import pytest
from harness import Lake, Service

pytest.register_assert_rewrite("changes")

from changes.stages import Stages  # noqa: E402

# The usual pause between the indexer's commits would be most of these tests' time.
BRISK = {"LAKEPIN_COMMIT_GAP_MS": "100", "LAKEPIN_THREADS": "2"}
# Pins outlast a test however slowly it runs, unless the test asks for shorter ones.
BRISK["LAKEPIN_HOLD_SECONDS"] = "3600"

# Replicas, imported files and a `write.data.path` lie outside their table's folder.
WHOLE_BUCKET = {"LAKEPIN_ALLOW_LOCATION": "s3://lake"}


@pytest.fixture(scope="module")
def lake(module_folder):
    with Lake(module_folder, variables=WHOLE_BUCKET, commits=True) as lake:
        yield lake


@pytest.fixture(scope="module")
def service(lake):
    """Two nodes and an indexer. Their time zone is not UTC, and must not matter."""
    return Service(lake, nodes=2, TZ="America/Los_Angeles", **BRISK)


@pytest.fixture
def own_lake(tmp_path):
    with Lake(tmp_path, variables=WHOLE_BUCKET, commits=True) as lake:
        yield lake


@pytest.fixture
def own_service(own_lake):
    """Starts a service on a lake that no other test uses. Arguments go to `Service`.

    The store knows its processes as the clients `node` and `indexer`.
    """

    def start(nodes=2, **options):
        service = Service(own_lake, nodes, 0, AWS_ACCESS_KEY_ID="node", **(BRISK | options))
        service.start_indexer = partial(service.start_indexer, AWS_ACCESS_KEY_ID="indexer")
        service.start_indexer(0)
        return service

    return start


@pytest.fixture
def name():
    """A table name that is not taken."""
    return f"robots.t{uuid.uuid4().hex[:8]}"


@pytest.fixture(scope="module")
def stages(service, lake):
    """Checks answers from `service`, and from a node on the same lake that caches nothing."""
    return Stages(service, Service(lake, nodes=1, indexers=0, memory="0", disk="0", **BRISK))
