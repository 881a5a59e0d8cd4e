"""Open-loop load: each query leaves when it is due, whatever became of the earlier ones."""

import asyncio
import random
import time

import aiohttp
import orjson
import uvloop

from .queries import Queries, next_page
from .record import Log

# How long after its deadline a query counts as never answered.
PATIENCE_SECONDS = 45
# Like a load balancer, a client sends only a trickle to a node that did not reply last time, or
# that owes it this many answers.
BACKLOG, TRICKLE = 100, 0.02
PAGING_SHARE = 0.06


class Client:
    def __init__(self, folder, urls, seed, session):
        self.urls, self.session, self.random = urls, session, random.Random(f"routes {seed}")
        self.log, self.owed = Log(folder, f"exchanges-{seed}"), [0] * len(urls)
        self.silent = [False] * len(urls)

    async def converse(self, query):
        """Sends a query, and sometimes follows it through some pages."""
        share = PAGING_SHARE
        while query:
            exchange = await self.send(query)
            self.log.write(exchange, flush=False)
            query, share = self.random.random() < share and next_page(exchange), 0.5

    async def send(self, query):
        health = zip(self.silent, self.owed, strict=True)
        shares = [TRICKLE if silent or owed > BACKLOG else 1 for silent, owed in health]
        [node] = self.random.choices(range(len(shares)), shares)
        patience = query["request"].get("deadline_ms", 5000) / 1000 + PATIENCE_SECONDS
        options = {
            "data": orjson.dumps(query["request"]),
            "timeout": aiohttp.ClientTimeout(patience),
        }
        self.owed[node] += 1
        sent = time.monotonic()
        try:
            async with self.session.post(self.urls[node], **options) as response:
                status, answer = response.status, parsed(await response.read())
        except (aiohttp.ClientError, TimeoutError) as error:
            status, answer = None, repr(error)
        self.owed[node] -= 1
        self.silent[node] = status is None
        return exchange_of(query, node, sent, status, answer)


def exchange_of(query, node, sent, status, answer):
    """With no reply, `status` is None and `answer` says why."""
    done = time.monotonic()
    return query | {"node": node, "sent": sent, "done": done, "status": status, "answer": answer}


def parsed(body):
    try:
        return orjson.loads(body)
    except orjson.JSONDecodeError:
        return body.decode(errors="replace")


async def load(folder, urls, seed, rate, total):
    queries, gaps = Queries(seed), random.Random(f"gaps {seed}")
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        client, due, viewed = Client(folder, urls, seed, session), time.monotonic(), 0
        async with asyncio.TaskGroup() as conversations:
            for _ in range(total):
                due += gaps.expovariate(rate)
                await asyncio.sleep(due - time.monotonic())
                if due > viewed + 0.05:
                    view, viewed = orjson.loads((folder / "view.json").read_bytes()), due
                kind, request = queries.draw(view)
                conversations.create_task(client.converse({"kind": kind, "request": request}))
        client.log.close()


def run(*arguments):
    uvloop.run(load(*arguments))
