"""Seeded queries of every kind."""

import random

from .writer import DIMENSIONS, EPISODE_ROWS, LIVE_ROWS, TAGS, WORDS, centre

FILTERS = [
    "model = 'v7' AND reviewed",
    "model = 'v5'",
    "NOT reviewed OR model IS NULL",
    "model NOT IN ('v5', 'v6')",
    "force BETWEEN -0.5 AND 0.25",
    "force > 2",
    "force < -1 AND NOT reviewed AND model LIKE 'v%'",
    "episode_id < 0",
]
# Each scores at most two words, so that sums in any order tie alike.
TEXTS = [*WORDS, "cup slipped", '"the cup"', "lid OR towel -blue", "gripper -red", "absent"]
SHARES = {
    "typical like": 15,
    "typical values": 15,
    "near": 6,
    "far": 6,
    "filtered far": 6,
    "exhaustive": 3,
    "distinct": 3,
    "fusion": 3,
    "text": 12,
    "filter": 6,
    "key": 8,
    "sorted": 4,
    "census": 4,
}


class Queries:
    """`view` is the writer's: its latest snapshots, and the number of frames that it has made."""

    def __init__(self, seed):
        self.random = random.Random(seed)

    def draw(self, view):
        """A kind, and a request of that kind with random options."""
        rng = self.random
        [kind] = rng.choices(list(SHARES), SHARES.values())
        snapshots = view["snapshots"]
        options = [
            (0.3, {"select": rng.choice([["frame_id"], ["stamp", "model"], ["embedding"], []])}),
            (0.1, {"limit": rng.choice([1, 3, 40])}),
            (0.1 * (kind != "fusion"), {"count": True}),
            (0.15, {"allow_partial": True}),
            (0.2, {"deadline_ms": rng.choice([20, 400, 1500])}),
            (0.01, {"snapshot": {"at_least": snapshots[-1]}}),
            (0.08, {"snapshot": {"at_least": rng.choice(snapshots)}}),
            (0.04, {"snapshot": {"exact": rng.choice(snapshots[-rng.choice([12, 12, 100]) :])}}),
            (0.02, {"snapshot": {"ref": rng.choice(TAGS)}}),
        ]
        request = self.of_kind(kind, view)
        for share, option in options:
            if rng.random() < share:
                request |= option
        return kind, request

    def of_kind(self, kind, view):
        rng = self.random
        frame = rng.randrange(max(view["frames"] - LIVE_ROWS // 2, 0), view["frames"])
        text, sql = {"query": rng.choice(TEXTS)}, rng.choice(FILTERS)
        match kind:
            case "typical like":
                return {"vector": {"like": f"frame_id = {frame}"}, "text": text, "filter": sql}
            case "typical values":
                return {"vector": self.vector(frame), "text": text, "filter": sql}
            case "near":
                return {"vector": self.vector(frame)}
            case "far":
                return {"vector": self.vector()}
            case "filtered far":
                return {"vector": self.vector(), "filter": sql}
            case "exhaustive":
                return {"vector": self.vector(), "filter": sql, "exact": True}
            case "distinct":
                ranking = rng.choice([{"vector": self.vector(frame)}, {"text": text}])
                return ranking | {"distinct_by": "episode_id"}
            case "fusion":
                return {"vector": self.vector(frame), "text": text, "filter": sql, "rank": "fusion"}
            case "text":
                return {"text": text} | rng.choice([{}, {"filter": sql}])
            case "filter":
                return {"filter": sql}
            case "key":
                return {"filter": f"frame_id = {frame}"}
            case "sorted":
                return {"filter": sql, "order_by": rng.choice(["force ASC", "force DESC"])}
            case "census":
                return {"count": True, "facets": ["model"], "limit": 1}

    def vector(self, frame=None):
        """Near a frame's episode, or far from all."""
        base = [0] * DIMENSIONS if frame is None else centre(frame // EPISODE_ROWS).tolist()
        return {"values": [round(value + self.random.random() - 0.5, 3) for value in base]}


def next_page(exchange):
    """The query that continues an exchange, or None. It tells the checker what came before."""
    request, answer = exchange["request"], exchange["answer"]
    if exchange["status"] != 200 or answer["skipped"] or "next_cursor" not in answer:
        return None
    if "rank" in request or "distinct_by" in request:
        return None
    earlier = exchange.get("earlier", {"snapshot": answer["snapshot"], "hits": []})
    hits = earlier["hits"] + [[hit["file"], hit["position"]] for hit in answer["hits"]]
    return {
        "kind": "later page of vectors" if "vector" in request else "later page",
        "request": request | {"cursor": answer["next_cursor"]},
        "earlier": earlier | {"hits": hits},
    }
