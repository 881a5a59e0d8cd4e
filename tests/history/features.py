"""Seeded queries of lists, samples, distinct counts, clips, joins, mined sets and what is new."""

from .catalog import TABLE
from .queries import FILTERS, TEXTS, Queries
from .writer import EPISODE_ROWS, KEPT, TAGS

LIST_FILTERS = [
    "contacts[1] > 6",
    "contacts[-1] = 3 AND reviewed",
    "contacts[3] IS NULL AND contacts[2] < 2",
    "len(list_filter(contacts, lambda c: c > 2 AND c < 6)) > 1",
    "NOT len(list_filter(contacts, lambda c: c <> 0)) > 0",
]
LAMBDAS = [
    "len(list_filter(seen, lambda d: d.label = 'cup' AND d.score > 0.6)) > 0",
    "len(list_filter(seen, lambda d: d.label <> 'cup' OR d.score IS NULL)) = 2",
    "len(list_filter(seen, lambda d: d.label = 'lid' AND d.score < 0.5)) = 0 AND reviewed",
]
STEPS = ["force > 1", "force < -1", "model = 'v5' AND reviewed", "contacts[1] = 7"]
# The table is joined with itself under this name, mostly as it was in another snapshot.
ALIAS = "was"
JOINED_FILTERS = ["was.model = 'v7'", "was.frame_id IS NULL", "was.force > 1 OR force < -2"]
KEYS = [["frame_id"], ["frame_id"], ["episode_id"], ["episode_id", "reviewed"]]


class Features(Queries):
    shares = {"elements": 3, "sample": 2, "distinct count": 2, "clips": 3, "join": 3, "since": 6}

    def of_kind(self, kind, view):
        rng = self.random
        sql, text = {"filter": rng.choice(FILTERS)}, {"text": {"query": rng.choice(TEXTS)}}
        near = {"vector": self.vector(rng.randrange(*view["frames"]))}
        narrowed = rng.choice([{}, sql, text, sql | text])
        match kind:
            case "elements":
                return {"filter": rng.choice(LIST_FILTERS)} | rng.choice([{}, text, near])
            case "sample":
                return narrowed | {"sample": {"seed": rng.randrange(2), "key": ["frame_id"]}}
            case "distinct count":
                aggregates = {"episodes": "count(DISTINCT episode_id)"}
                return narrowed | {"group_by": ["model"], "aggregates": aggregates}
            case "clips":
                steps = {
                    "steps": rng.sample(STEPS, rng.randint(2, 4)),
                    "within": rng.choice([3, 9]),
                }
                return narrowed | {"clips": {"by": ["episode_id"], "order": "frame_id"} | steps}
            case "join":
                return self.join(view) | rng.choice([{}, text, near])
            case "since":
                within = {"vector": self.vector() | {"max_distance": 0.55}}
                since = {"snapshot": self.earlier(view), "key": rng.choice(KEYS)}
                totals = self.some([(0.5, {"count": True}), (0.2, {"facets": ["model"]})])
                return narrowed | rng.choice([{}, {}, near, within]) | {"since": since} | totals

    def join(self, view):
        rng = self.random
        side = rng.choice([{"ref": KEPT}, {"ref": KEPT}, self.earlier(view)])
        options = [
            (0.8, {"side_snapshots": {TABLE: side}}),
            (0.6, {"filter": rng.choice(JOINED_FILTERS)}),
            (0.3, {"facets": [f"{ALIAS}.model"]}),
        ]
        join = {ALIAS: {"table": TABLE, "on": ["frame_id"]}}
        return {"join": join, "select": ["stamp", f"{ALIAS}.stamp"]} | self.some(options)

    def earlier(self, view):
        recent = {"exact": self.random.choice(view["snapshots"][-6:])}
        return self.random.choice([recent, recent, {"ref": self.random.choice(TAGS)}])


class Moments(Queries):
    """Lists of structs, and clips by example. Drawing them shifts no other kind's queries."""

    shares = {"lambda": 1, "clips by example": 2}

    def draw(self, view):
        kind, request = super().draw(view)
        if kind == "clips by example":
            request.pop("count", None)
        return kind, request

    def of_kind(self, kind, view):
        rng, frame = self.random, self.random.randrange(*view["frames"])
        text = {"text": {"query": rng.choice(TEXTS)}}
        if kind == "lambda":
            ranking = rng.choice([{}, text, {"vector": self.vector(frame)}])
            return {"filter": rng.choice(LAMBDAS)} | ranking
        length = rng.randint(2, 6)
        first = frame - frame % EPISODE_ROWS + rng.randint(0, EPISODE_ROWS - length)
        example = {
            "clips": {"by": ["episode_id"], "order": "frame_id"},
            "vector": {"like": f"frame_id BETWEEN {first} AND {first + length - 1}"},
        }
        near = {"filter": f"frame_id BETWEEN {frame - 1500} AND {frame}", "exact": True}
        return example | rng.choice([{}, {}, {"filter": rng.choice(FILTERS)}, text, near])


class Sets(Queries):
    """Requests of `mine` with `per`, which have exact rankings."""

    def export(self, view):
        rng = self.random
        sample = {"sample": {"seed": rng.randrange(2), "key": ["frame_id"]}}
        text = {"text": {"query": rng.choice(TEXTS)}}
        ranking = rng.choice([sample, sample, sample | text, text, {"order_by": "force DESC"}])
        per = rng.choice([{"episode_id": 1}, {"episode_id": 3}, {"model": 20}])
        window = {"by": "episode_id", "order": "frame_id", "before": 1, "after": 2, "merge": False}
        options = [(0.5, {"filter": rng.choice(FILTERS[:-1] + LAMBDAS)}), (0.4, {"window": window})]
        size = {"limit": rng.choice([30, 300]), "select": ["frame_id", "stamp"]}
        return ranking | {"per": per} | size | self.some(options)
