import pytest
from engines import Session, rest_lake


@pytest.fixture(scope="module")
def lake(module_folder):
    with rest_lake(module_folder) as lake:
        lake.environment["LAKEPIN_ALLOW_LOCATION"] = str(lake.folder / "imports")
        yield lake


@pytest.fixture(scope="module")
def spark(lake):
    return Session(lake, "spark")
