"""Small tables of ids and pictures."""

import os

import pyarrow as pa

from .service import Refused


def rows(ids, picture_bytes=1):
    return pa.table({"id": ids, "picture": [os.urandom(picture_bytes) for _ in ids]})


def indexed(service, name, contents):
    table = service.lake.create_table(name, contents)
    service.index(table, "--filter=id")
    return table


def stop_indexer(service):
    service.indexers[0].kill()
    service.indexers[0].wait()


def refusal(service, table, node=0, **request):
    try:
        service.search(table, node, **request)
    except Refused as refused:
        return str(refused)
    return ""
