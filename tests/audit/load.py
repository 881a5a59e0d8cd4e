"""Sends queries open-loop while the table changes, and records all that is sent and received."""

import asyncio
import json
import random
import time
from datetime import datetime, timedelta

import aiohttp

from .table import BRANCH, EPISODE_ROWS, NAME, TAG, VECTORS, WORDS, centre

# A cursor is promised to last 70 s.
PAUSES, RECOVERY_SECONDS = [0] * 12 + [1, 5, 30, 62], 180
RANKINGS = ["like", "like", "near", "far", "exact", "fusion", "text", "text", "order", "plain"]
REFS = [{"ref": TAG}, {"ref": BRANCH}]


def some_filter(rng, frames):
    frame = rng.randrange(frames)
    moment = datetime(1970, 1, 1) + timedelta(microseconds=frame * 33_333)
    tests = [
        *("model = 'v7' AND reviewed", "model <> 'v5'", "model LIKE 'v%'", "model IS NULL"),
        *("NOT reviewed", "list_contains(tags, 'b')", "NOT list_contains(tags, 'a')"),
        f"force > {rng.uniform(-1, 4):.2f}",
        f"frame_id IN {tuple(rng.sample(range(frames), 30))}",
        f"episode_id BETWEEN {frame // EPISODE_ROWS} AND {frame // EPISODE_ROWS + 40}",
        f"captured_at {rng.choice(['<', '>='])} TIMESTAMP '{moment}'",
    ]
    shape = rng.choice(["{}", "{}", "{}", "{} AND {}", "({}) OR ({})", "NOT ({} AND {})"])
    return shape.format(*rng.sample(tests, 2))


def some_text(rng):
    shapes = ["{}", "{}", "{} {}", '"{} {}"', "{} OR {}", "{} -{}", '{} -"{} {}" OR {}', "-{}"]
    words = [WORDS[int(len(WORDS) ** rng.random()) - 1] for _ in range(4)]
    return {"query": rng.choice(shapes).format(*words)}


def some_vector(rng, ranking, frames):
    name, frame = rng.choice(["embedding", *VECTORS]), int(frames ** rng.random() ** 0.2)
    if ranking == "like" or (ranking in ("exact", "fusion") and rng.random() < 0.5):
        return {"column": name, "like": f"frame_id = {frame}"}
    middle = centre(frame // EPISODE_ROWS, VECTORS[name]) * (ranking != "far")
    return {"column": name, "values": [round(rng.gauss(value, 0.5), 3) for value in middle]}


def some_query(rng, writer):
    """A kind, by which recall is judged, and a request."""
    ranking, known = rng.choice(RANKINGS), list(writer.files)
    recent = rng.choice(known[-rng.choice([1, 5, 30, 300]) :])
    options = {
        "filter": (0.65, some_filter(rng, writer.frames)),
        "text": (1 if ranking in ("text", "fusion") else 0.3, some_text(rng)),
        "limit": (0.2, rng.choice([0, 1, 3, 30, 30, 150] * 5 + [2000])),
        "select": (0.4, rng.choice([[], ["stamp"], ["pose", "tags", "captured_at"], ["*"]])),
        "snapshot": (0.53, rng.choice([{"at_least": recent}, {"exact": recent}, *REFS])),
        "deadline_ms": (0.3, rng.choice([50, 300, 1000, 20_000])),
        "distinct_by": (0.1, rng.choice(["episode_id", "episode_id", "model"])),
        "facets": (0.1, rng.sample(["model", "reviewed"], rng.randint(1, 2))),
        "count": (0.3, True),
        "allow_partial": (0.25, True),
        "exact": ({"exact": 1, "fusion": 0.5}.get(ranking, 0), True),
        "rank": (ranking == "fusion", "fusion"),
        "order_by": (ranking == "order", rng.choice(["force DESC", "force", "captured_at DESC"])),
        "vector": (ranking in RANKINGS[:6], some_vector(rng, ranking, writer.frames)),
    }
    request = {name: value for name, (chance, value) in options.items() if rng.random() < chance}
    traits = [ranking, request.get("vector", {}).get("column")]
    traits += ["narrowed"] * bool(request.keys() & {"filter", "text"})
    traits += ["distinct"] * ("distinct_by" in request)
    return " ".join(filter(None, traits)), request


class Load:
    """The record has a line for each query, with the exchanges of all its pages and retries."""

    def __init__(self, http, nodes, writer, log):
        self.http, self.nodes, self.writer, self.log, self.end = http, nodes, writer, log, 0

    async def send(self, node, request):
        exchange = {"node": node, "request": request, "sent": time.time()}
        url, patience = f"{node}/v1/tables/{NAME}/search", request.get("deadline_ms", 5000) / 1000
        try:
            async with asyncio.timeout(patience + 30), self.http.post(url, json=request) as reply:
                exchange |= {"status": reply.status, "answer": json.loads(await reply.read())}
        except (aiohttp.ClientError, TimeoutError) as error:
            exchange |= {"status": None, "answer": repr(error)}
        return exchange | {"done": time.time()}

    async def query(self, rng):
        kind, request = some_query(rng, self.writer)
        exchanges = [await self.send(rng.choice(self.nodes), request)]
        for _ in range(rng.choice([0, 0, 0, 0, 1, 4]) if request.get("limit") != 0 else 0):
            if exchanges[-1]["status"] == 200:
                if "next_cursor" not in (answer := exchanges[-1]["answer"]) or answer["skipped"]:
                    break
                request = request | {"cursor": answer["next_cursor"], "limit": rng.choice([7, 60])}
            await asyncio.sleep(min(rng.choice(PAUSES), self.end - time.time()))
            exchanges.append(await self.send(rng.choice(self.nodes), request))
        print(json.dumps({"kind": kind, "exchanges": exchanges}), file=self.log)

    async def insist(self, node, snapshot):
        """Asks until the answer comes, as it must once the faults are over."""
        request = {"snapshot": snapshot, "text": {"query": "cup OR -cup"}, "count": True}
        request |= {"facets": ["episode_id"]}
        exchanges, until = [await self.send(node, request)], time.time() + RECOVERY_SECONDS
        while exchanges[-1]["status"] != 200 and time.time() < until:
            await asyncio.sleep(1)
            exchanges.append(await self.send(node, request))
        print(json.dumps({"kind": "settled", "exchanges": exchanges}), file=self.log)

    async def settle(self):
        """Every node serves the head and the names, and every retained snapshot is whole."""
        await asyncio.to_thread(self.writer.await_keeping, RECOVERY_SECONDS)
        choices = [{"at_least": self.writer.head}, *REFS]
        wanted = [(node, choice) for choice in choices for node in self.nodes]
        for turn, snapshot in enumerate(self.writer.retained):
            wanted.append((self.nodes[turn % len(self.nodes)], {"exact": snapshot}))
        await asyncio.gather(*(self.insist(*pair) for pair in wanted))

    def write(self):
        while time.time() < self.end:
            self.writer.change()
            time.sleep(self.writer.random.choice([0, 0.3, 1]))

    async def run(self, seconds, rate, seed):
        await self.settle()
        print("the load starts", flush=True)
        due, self.end, rng = time.time(), time.time() + seconds, random.Random(seed)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(asyncio.to_thread(self.write))
            while (due := due + rng.expovariate(rate)) < self.end:
                await asyncio.sleep(due - time.time())
                tasks.create_task(self.query(random.Random(rng.random())))
        await self.settle()


async def record(folder, nodes, writer, settings, token=None):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), headers=headers) as h:
        with (folder / "queries.jsonl").open("w") as log:
            await Load(h, nodes, writer, log).run(settings.seconds, settings.rate, settings.seed)
