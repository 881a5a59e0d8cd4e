import pytest
from harness import Lake
from harness.metastore import Metastore


@pytest.fixture
def own_lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


@pytest.fixture
def metastore(own_lake):
    """The stand-in through which lakepin sees those of the lake's tables that are added."""
    with (metastore := Metastore()).serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        yield metastore
