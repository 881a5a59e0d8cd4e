import pytest
from harness import FRAME_INDEX, frames

import lakepin


@pytest.fixture
def table(lake, service, request):
    """An indexed table for one test, of as many frames as its module's `ROWS`."""
    table = lake.create_table(f"robots.{request.node.name}", frames(0, request.module.ROWS))
    service.index(table, *FRAME_INDEX)
    return table


@pytest.fixture
def handle(service, table):
    return lakepin.Client(service.urls).table(".".join(table.name()))
