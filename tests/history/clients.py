"""Open-loop load: each query leaves when it is due, whatever became of the earlier ones."""

import asyncio
import random
import time

import aiohttp
import orjson
import uvloop

from .features import Features, Moments
from .owed import CURSOR_SECONDS, DEFAULT_DEADLINE_MS, WORTH_A_RETRY, deadline_of
from .queries import SINGLE_HITS, Queries, next_page
from .record import Log
from .writer import KEPT

# How long after its deadline a query counts as never answered.
PATIENCE_SECONDS = 45
# Like a load balancer, a client sends only a trickle to a node that did not reply last time, or
# that owes it this many answers.
BACKLOG, TRICKLE = 100, 0.02
PAGING_SHARE, BATCH_SHARE, EXPORT_SHARE, KEPT_SHARE = 0.06, 0.01, 0.02, 0.02
FEATURE_SHARE, MOMENT_SHARE = 0.1, 0.025
# A reader waits up to one of these between its pages, so that the table changes meanwhile.
PAUSES_SECONDS, RETRY_SECONDS = [0, 3, 12], 0.5


class Client:
    def __init__(self, folder, urls, seed, session):
        self.urls, self.session, self.random = urls, session, random.Random(f"routes {seed}")
        self.log, self.owed = Log(folder, f"exchanges-{seed}"), [0] * len(urls)
        self.silent = [False] * len(urls)

    async def converse(self, query, shares=(PAGING_SHARE, 0.5)):
        """Sends a query, and follows it to its second page and to later ones by these `shares`."""
        exchange, share = await self.send(query), shares[0]
        self.log.write(exchange, flush=False)
        pause = self.random.choice(PAUSES_SECONDS)
        while self.random.random() < share and (page := next_page(exchange)):
            await asyncio.sleep(self.random.uniform(0, pause))
            exchange, share = await self.insist(page), shares[1]

    async def insist(self, page):
        """Asks for a later page until it comes, is refused for good, or its cursor is old."""
        while True:
            exchange = await self.send(page)
            has_failed = exchange["status"] in WORTH_A_RETRY | {None}
            is_late = exchange["done"] > page["earlier"]["sent"] + CURSOR_SECONDS
            self.log.write(exchange | {"gives_up": has_failed and is_late}, flush=False)
            if is_late or not has_failed:
                return exchange
            await asyncio.sleep(RETRY_SECONDS)
            page = page | {"request": page["request"] | {"deadline_ms": DEFAULT_DEADLINE_MS}}

    async def send_batch(self, kinds, request):
        self.log.write(
            await self.send({"kind": "batch", "kinds": kinds, "request": request}), False
        )

    async def send(self, query):
        health = zip(self.silent, self.owed, strict=True)
        shares = [TRICKLE if silent or owed > BACKLOG else 1 for silent, owed in health]
        [node] = self.random.choices(range(len(shares)), shares)
        patience = deadline_of(query) + PATIENCE_SECONDS
        is_batch = query["kind"] == "batch"
        if {"clips", "vector"} <= query["request"].keys():
            # Their own default is longer than that of the other queries.
            query = query | {"request": {"deadline_ms": DEFAULT_DEADLINE_MS} | query["request"]}
        url = self.urls[node].replace("/search", "/batch") if is_batch else self.urls[node]
        options = {
            "data": orjson.dumps(query["request"]),
            "timeout": aiohttp.ClientTimeout(patience),
        }
        self.owed[node] += 1
        sent = time.monotonic()
        try:
            async with self.session.post(url, **options) as response:
                status, body = response.status, await response.read()
            answer = [*map(parsed, body.splitlines())] if is_batch and response.ok else parsed(body)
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


async def load(folder, urls, seed, rate, total, single_share):
    queries, gaps = Queries(seed), random.Random(f"gaps {seed}")
    on_kept, features = Queries(f"kept {seed}"), Features(f"features {seed}")
    singles = Queries(f"singles {seed}")
    others = [(features, FEATURE_SHARE), (Moments(f"moments {seed}"), MOMENT_SHARE)]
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
                if gaps.random() < BATCH_SHARE:
                    conversations.create_task(client.send_batch(*queries.batch(view)))
                if gaps.random() < EXPORT_SHARE:
                    whole = {"kind": "first of all pages", "request": queries.export(view)}
                    conversations.create_task(client.converse(whole, shares=(1, 1)))
                if view["has_kept"] and on_kept.random.random() < KEPT_SHARE:
                    kind, request = on_kept.draw(view)
                    request["snapshot"] = {"ref": KEPT}
                    conversations.create_task(client.converse({"kind": kind, "request": request}))
                if singles.random.random() < single_share:
                    query = {"kind": SINGLE_HITS, "request": singles.single_hits(view)}
                    conversations.create_task(client.converse(query, shares=(1, 0.5)))
                for other, share in others:
                    if other.random.random() < share:
                        kind, request = other.draw(view)
                        query = {"kind": kind, "request": request}
                        conversations.create_task(client.converse(query, shares=(0.3, 0.5)))
                    if other.random.random() < share * BATCH_SHARE:
                        conversations.create_task(client.send_batch(*other.batch(view)))
        client.log.close()


def run(*arguments):
    uvloop.run(load(*arguments))
