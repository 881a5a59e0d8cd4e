"""The main job in short, to run on each kind of store and catalog."""

from contextlib import contextmanager

from .frames import FRAME_INDEX, frames
from .queries import check_queries
from .rest import RestCatalog
from .service import Service


def start_the_job(lake, **variables):
    service = Service(lake, **variables)
    table = lake.create_table("robots.frames", frames(0, 3000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=1000")
    check_queries(service, table, seed=1, total=100)
    return service, table


def go_on_writing(service, table):
    table.refresh().append(frames(3000, 1000))
    table.refresh().delete("episode_id >= 20 AND episode_id < 70 AND model = 'v6'")
    check_queries(service, table, seed=2, total=100)


@contextmanager
def behind_rest(lake, **options):
    """Sends lakepin to the lake's catalog through a REST server."""
    rest = RestCatalog(lake.catalog, **options)
    with rest.serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        yield rest
