"""Seeded queries of lists, samples, distinct counts, clips, joins and what is new."""

from .catalog import TABLE
from .queries import FILTERS, TEXTS, Queries
from .writer import KEPT, TAGS

LIST_FILTERS = [
    "contacts[1] > 6",
    "contacts[-1] = 3 AND reviewed",
    "contacts[3] IS NULL AND contacts[2] < 2",
    "len(list_filter(contacts, lambda c: c > 2 AND c < 6)) > 1",
    "NOT len(list_filter(contacts, lambda c: c <> 0)) > 0",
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
