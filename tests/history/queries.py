"""Seeded queries of every kind."""

import random
import time
from datetime import UTC, datetime, timedelta

from .writer import DIMENSIONS, EPISODE_ROWS, TAGS, WORDS, centre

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
    "several examples": 4,
    "within": 3,
    "within far": 2,
}
# These are refused if a row that they name is gone.
WITH_EXAMPLES = {"typical like", "several examples", "within"}
# Such pages are too rare by chance for their recall to be judged, so some searches ask for them.
SINGLE_HITS = "single hits"
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


class Queries:
    """`view` is the writer's: its latest snapshots, when `main` moved, and its newer frames."""

    shares = SHARES

    def __init__(self, seed):
        self.random = random.Random(seed)

    def draw(self, view):
        """A kind, and a request of that kind with random options."""
        rng = self.random
        [kind] = rng.choices(list(self.shares), self.shares.values())
        options = [
            (0.3, {"select": rng.choice([["frame_id"], ["stamp", "model"], ["embedding"], []])}),
            (0.1, {"limit": rng.choice([1, 3, 40])}),
            (0.1 * (kind != "fusion"), {"count": True}),
            (0.15, {"allow_partial": True}),
            (0.2, {"deadline_ms": rng.choice([20, 400, 1500])}),
            (0.3, {"explain": True}),
        ]
        return kind, self.of_kind(kind, view) | self.some(options) | self.snapshot(view)

    def batch(self, view):
        """The kinds of a batch's queries, and its request."""
        kinds, queries = zip(
            *(self.draw(view) for _ in range(self.random.randint(1, 24))), strict=True
        )
        for query in queries:
            query.pop("snapshot", None)
        return kinds, {"queries": queries} | self.snapshot(view)

    def single_hits(self, view):
        kind = self.random.choice(["typical values", "near", "far", "filtered far"])
        return self.of_kind(kind, view) | {"limit": 1}

    def export(self, view):
        """A request whose pages are all to be read. Its `limit` is the size of one."""
        rng = self.random
        frame, text = rng.randrange(*view["frames"]), {"query": rng.choice(TEXTS)}
        some = {"filter": f"frame_id BETWEEN {frame - 1500} AND {frame} AND model = 'v7'"}
        rankings = [
            some,
            some | {"order_by": "force DESC"},
            some | {"text": text},
            {"vector": self.examples(view) | {"max_distance": 0.5}},
            {"vector": self.vector() | {"max_distance": 0.55}},
        ]
        return rng.choice(rankings) | {"limit": 150, "select": ["frame_id", "stamp"]}

    def snapshot(self, view):
        """Mostly nothing, and otherwise the field that names a snapshot in one of the ways."""
        rng, snapshots = self.random, view["snapshots"]
        recent = slice(-rng.choice([3, 12, 12, 100]), None)
        moved_at_ms = rng.choice(view["moved_at_ms"][recent])
        at_ms = moved_at_ms + rng.choice([-1, 0, 1, rng.randrange(3000)])
        at_ms = max(min(at_ms, int(time.time() * 1000)), view["moved_at_ms"][0])
        choices = [
            (0.01, {"at_least": snapshots[-1]}),
            (0.08, {"at_least": rng.choice(snapshots)}),
            (0.04, {"exact": rng.choice(snapshots[recent])}),
            (0.02, {"ref": rng.choice(TAGS)}),
            (0.04, as_of(at_ms)),
        ]
        return self.some((share, {"snapshot": choice}) for share, choice in choices)

    def some(self, options):
        """The fields of those options that come up, each by its share."""
        chosen = (option for share, option in options if self.random.random() < share)
        return {name: part for option in chosen for name, part in option.items()}

    def of_kind(self, kind, view):
        rng = self.random
        frame = rng.randrange(*view["frames"])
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
            case "several examples":
                return {"vector": self.examples(view)} | rng.choice([{}, {"filter": sql}])
            case "within":
                near = rng.choice([{"like": f"frame_id = {frame}"}, self.examples(view)])
                return self.within(near, rng.choice([0.12, 0.2, 0.5]), sql)
            case "within far":
                return self.within(self.vector(), rng.choice([0.4, 0.55]), sql)

    def within(self, vector, distance, sql):
        options = [(0.7, {"count": True}), (0.4, {"facets": ["model"]}), (0.3, {"filter": sql})]
        return {"vector": vector | {"max_distance": distance}} | self.some(options)

    def examples(self, view):
        """Two or three rows, of which the last may be a counter-example."""
        rng = self.random
        frames = rng.sample(range(*view["frames"]), rng.randint(2, 3))
        *like, last = [f"frame_id = {frame}" for frame in frames]
        return rng.choice([{"like": [*like, last]}, {"like": like, "unlike": last}])

    def vector(self, frame=None):
        """Near a frame's episode, or far from all."""
        base = [0] * DIMENSIONS if frame is None else centre(frame // EPISODE_ROWS).tolist()
        return {"values": [round(value + self.random.random() - 0.5, 3) for value in base]}


def as_of(at_ms):
    return {"as_of": (EPOCH + timedelta(milliseconds=at_ms)).isoformat()}


def milliseconds(time):
    return (datetime.fromisoformat(time) - EPOCH) // timedelta(milliseconds=1)


def examples_of(vector, field):
    """The filters in `like` or `unlike`."""
    filters = vector.get(field, [])
    return [filters] if isinstance(filters, str) else filters


def next_page(exchange):
    """The query that continues an exchange, or None. It tells the checker what came before."""
    request, answer = exchange["request"], exchange["answer"]
    if exchange["status"] != 200 or answer["skipped"] or "next_cursor" not in answer:
        return None
    if "rank" in request or "distinct_by" in request:
        return None
    named = {name: answer[name] for name in answer.keys() & {"snapshot", "since", "side_snapshots"}}
    earlier = exchange.get("earlier", named | {"sent": exchange["sent"], "hits": []})
    hits = earlier["hits"] + [[hit["file"], hit["position"]] for hit in answer["hits"]]
    ranked = "clips" if "clips" in request else "vectors"
    if exchange["kind"].endswith(SINGLE_HITS):
        ranked = SINGLE_HITS
    return {
        "kind": f"later page of {ranked}" if "vector" in request else "later page",
        "request": request | {"cursor": answer["next_cursor"]},
        "earlier": earlier | {"hits": hits},
    }
