"""An Iceberg REST catalog of one table, which fails on request and records every commit.

A client's name is the first part of its URL's path, so a fault can single it out.
"""

import asyncio
import random
import re
import time
import uuid
from collections import Counter

from aiohttp import web
from pyiceberg.catalog.rest import CreateTableRequest
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table import CommitTableRequest
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.update import update_table_metadata

from .record import Log

NAMESPACE, NAME = "robots", "frames"
TABLE = f"{NAMESPACE}.{NAME}"


class Catalog:
    def __init__(self, folder):
        self.store, self.log = folder / "store", Log(folder, "catalog")
        self.metadata = self.location = self.reply = None
        self.rules, self.seen = [], set()
        self.requests: Counter[str] = Counter()

    def application(self):
        application = web.Application(middlewares=[self.inject], client_max_size=64 << 20)
        namespaces = "/{client}/v1/namespaces"
        tables = f"{namespaces}/{NAMESPACE}/tables"
        application.add_routes(
            [
                web.post("/_faults", self.set_faults),
                web.get("/_requests", self.count_requests),
                web.get("/{client}/v1/config", self.config),
                web.get(namespaces, self.namespaces),
                web.get(tables, self.tables),
                web.post(tables, self.create),
                web.get(f"{tables}/{NAME}", self.load),
                web.post(f"{tables}/{NAME}", self.commit),
            ]
        )
        return application

    async def set_faults(self, request):
        """Takes rules like those of the sandbox's store, and `late_reply`."""
        self.rules = await request.json()
        return web.Response()

    async def count_requests(self, _: web.Request) -> web.Response:
        return web.json_response(self.requests)

    @web.middleware
    async def inject(self, request, handler):
        client = request.match_info.get("client", "")
        self.requests[client] += 1
        striking = (
            rule
            for rule in self.rules
            if re.search(rule["client"], client)
            and request.method in rule.get("methods", [request.method])
            and random.random() < rule.get("rate", 1)
        )
        rule = next(striking, {"fault": None})
        await request.read()
        match rule["fault"]:
            case "unavailable":
                return error(random.choice([429, 500, 502, 503]), "the catalog is failing")
            case "reset":
                return hang_up(request)
            case "stall":
                await asyncio.sleep(rule["stall_ms"] / 1000)
        response = await handler(request)
        match rule["fault"]:
            case "lost_reply":
                return hang_up(request)
            case "late_reply":
                await asyncio.sleep(rule["stall_ms"] / 1000)
        return response

    async def config(self, _):
        return web.json_response({"defaults": {}, "overrides": {}})

    async def namespaces(self, request):
        return web.json_response({"namespaces": [] if "parent" in request.query else [[NAMESPACE]]})

    async def tables(self, _):
        names = [{"namespace": [NAMESPACE], "name": NAME}] if self.metadata else []
        return web.json_response({"identifiers": names})

    async def create(self, request):
        location = f"s3://lake/tables/{NAMESPACE}/{NAME}"
        new = CreateTableRequest.model_validate(await request.json() | {"location": location})
        layout = new.table_schema, new.partition_spec, new.write_order
        return self.swap(new_table_metadata(*layout, location, new.properties), request)

    async def load(self, request):
        if request.headers.get("If-None-Match") == f'"{self.location}"':
            return web.Response(status=304)
        return self.current()

    async def commit(self, request):
        change = CommitTableRequest.model_validate_json(await request.read())
        try:
            for requirement in change.requirements:
                requirement.validate(self.metadata)
            metadata = update_table_metadata(self.metadata, change.updates, False, self.location)
        except CommitFailedException as conflict:
            return error(409, str(conflict))
        except ValueError as invalid:
            return error(400, str(invalid))
        return self.swap(metadata, request)

    def swap(self, metadata, request):
        text = metadata.model_dump_json()
        self.metadata = metadata
        self.location = f"{metadata.location}/metadata/{uuid.uuid4()}.metadata.json"
        self.reply = f'{{"metadata-location": "{self.location}", "metadata": {text}}}'.encode()
        file = self.store / self.location.removeprefix("s3://")
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
        self.log.write(self.state() | {"by": request.match_info["client"]})
        return self.current()

    def current(self):
        headers = {"ETag": f'"{self.location}"'}
        return web.Response(body=self.reply, content_type="application/json", headers=headers)

    def state(self):
        metadata = self.metadata
        added = [s for s in metadata.snapshots if s.snapshot_id not in self.seen]
        self.seen.update(snapshot.snapshot_id for snapshot in added)
        return {
            "at": time.monotonic(),
            "head": text_of(metadata.current_snapshot_id),
            "head_since_ms": max((it.timestamp_ms for it in metadata.snapshot_log), default=None),
            "schema_id": metadata.current_schema_id,
            "columns": {field.name: field.field_id for field in metadata.schema().fields},
            "refs": {name: str(ref.snapshot_id) for name, ref in metadata.refs.items()},
            "retained": [str(snapshot.snapshot_id) for snapshot in metadata.snapshots],
            "added": [
                {
                    "id": str(snapshot.snapshot_id),
                    "parent": text_of(snapshot.parent_snapshot_id),
                    "sequence_number": snapshot.sequence_number,
                    "schema_id": snapshot.schema_id,
                }
                for snapshot in added
            ],
        }


def text_of(snapshot_id):
    return snapshot_id and str(snapshot_id)


def error(status, message):
    body = {"error": {"message": message, "type": "RESTException", "code": status}}
    return web.json_response(body, status=status)


def hang_up(request):
    if request.transport:
        request.transport.abort()
    return web.Response()


def serve(folder, port):
    application = Catalog(folder).application()
    web.run_app(application, host="127.0.0.1", port=port, print=None, access_log=None, backlog=4096)
