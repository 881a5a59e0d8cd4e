"""Sends queries over plain HTTP, and records each with all its pages."""

import asyncio
import io
import time
from functools import partial

import aiohttp
import orjson
import pyarrow as pa
from history.record import Log

PATIENCE_SECONDS = 150
# The pauses between pages reach up to the 70 s that a cursor must last.
PAUSES_SECONDS = [0, 0, 1, 5, 20, 55]


class Clients:
    def __init__(self, rig):
        self.rig, self.log = rig, Log(rig.folder, "queries")

    def ask(self, node, kind, name, request, specimen=None):
        """Returns the status of its last page. Only the specimen `pages` has two."""
        pauses = [0] if specimen == "pages" else []
        return asyncio.run(self._query(kind, name, request, pauses, lambda: node, specimen))[
            "status"
        ]

    async def load(self, asker, rate, until):
        """Open-loop: a slow answer holds back no other query."""
        rng, due = asker.rng, time.monotonic()
        any_node = partial(rng.choice, self.rig.nodes)
        async with asyncio.TaskGroup() as queries:
            while (due := due + rng.expovariate(rate)) < until:
                await asyncio.sleep(due - time.monotonic())
                pauses = rng.choices(PAUSES_SECONDS, k=rng.choice([0, 0, 0, 0, 1, 3]))
                pauses = [min(pause, (until - due) / len(pauses)) for pause in pauses]
                how = self._repeated if pauses and rng.random() < 0.3 else self._query
                queries.create_task(how(*asker.any_query(), pauses, any_node))

    async def _repeated(self, kind, name, request, pauses, pick_node):
        """Asks again later, with all that the answer says of how it was read."""
        answer = (await self._query(kind, name, request, [], pick_node))["answer"]
        if "reading" in answer:
            await asyncio.sleep(sum(pauses))
            again = {it: answer[it] for it in ("reading", "side_snapshots") if it in answer}
            if "ref" not in request.get("snapshot", {}):
                again["snapshot"] = {"exact": answer["snapshot"]["id"]}
            await self._query(kind, name, request | again, [], pick_node)

    async def _query(self, kind, name, request, pauses, pick_node, specimen=None):
        pages = [await self._send(pick_node(), kind, name, request)]
        for pause in pauses:
            if pages[-1]["status"] != 200 or "next_cursor" not in pages[-1]["answer"]:
                break
            await asyncio.sleep(pause)
            following = request | {"cursor": pages[-1]["answer"]["next_cursor"]}
            pages.append(await self._send(pick_node(), kind, name, following))
        self.log.write({"kind": kind, "name": name, "pages": pages, "specimen": specimen})
        return pages[-1]

    async def _send(self, node, kind, name, request):
        """The status is None if no response began. A response may be cut short."""
        route = kind if kind in READERS else "search"
        url, body = f"{self.rig.url(node)}/v1/tables/{name}/{route}", bytearray()
        exchange = {"node": node, "request": request, "status": None, "sent": time.monotonic()}
        try:
            patience = aiohttp.ClientTimeout(PATIENCE_SECONDS)
            async with aiohttp.request("POST", url, json=request, timeout=patience) as response:
                exchange["status"] = response.status
                async for piece in response.content.iter_any():
                    body += piece
        except (aiohttp.ClientError, OSError) as error:
            exchange["failure"] = repr(error)
        exchange["received"] = time.monotonic()
        read = READERS[route] if exchange["status"] == 200 else read_json
        return exchange | {"answer": read(bytes(body))}


def read_json(body):
    try:
        return orjson.loads(body)
    except orjson.JSONDecodeError:
        return {"unreadable": body[-200:].decode(errors="replace")}


def read_lines(body):
    return {"lines": [orjson.loads(line) for line in body.split(b"\n")[:-1] if line]}


def read_stream(body):
    """Gives it the form of a search's answer, if Arrow takes it for whole."""
    hits, failure = [], {}
    try:
        stream = pa.ipc.open_stream(io.BytesIO(body))
        for batch, metadata in stream.iter_batches_with_custom_metadata():
            if metadata and b"error" in metadata:
                failure = {"error": orjson.loads(metadata[b"error"])}
            for row in batch.to_pylist():
                added = [name for name in row if name.startswith("_")]
                hits.append({name[1:]: row.pop(name) for name in added} | {"row": row})
    except (pa.ArrowException, OSError) as error:
        return failure or {"unreadable": str(error)}
    fields = {key.decode(): orjson.loads(it) for key, it in stream.schema.metadata.items()}
    return fields | {"hits": hits}


READERS = {"search": read_json, "batch": read_lines, "mine": read_stream}
