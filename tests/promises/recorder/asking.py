"""What clients ask for."""

import time
from datetime import UTC, datetime

from ..tables import COPY, EPISODE_ROWS, LABELS
from . import rows

FILTERS = [
    "model = 'v7' AND reviewed",
    "model <> 'v7'",
    "model IS NULL OR force > 17.5",
    "NOT reviewed AND force BETWEEN 4 AND 9",
    "grade >= 3",
    "grade IS NULL",
    "captured_at >= '2027-01-01 00:03:00'",
]
AGGREGATES = [
    "count(*)",
    "count(force)",
    "sum(frame_id)",
    "avg(force)",
    "avg(model = 'v7')",
    "sum(force > 10)",
    "min(captured_at)",
    "max(model)",
]
GROUPS = ["model", "reviewed", "grade", "floor(force / 5)", "date_trunc('hour', captured_at)"]
SHARES = {
    "typical": 5,
    "examples": 1,
    "nearest": 2,
    "prompt": 2,
    "within": 1,
    "text": 2,
    "filter": 1,
    "subquery": 3,
    "aggregates": 2,
    "altered": 3,
    "mine": 2,
    "batch": 0.5,
}

LIKE = {"like": "frame_id = 0"}
FIRM = f"episode_id IN (SELECT episode_id FROM {LABELS} WHERE grasp = 'firm')"
WINDOW = {"by": "episode_id", "order": "captured_at", "around": "220ms"}
FIGURES = {"count": True, "facets": ["model"], "aggregates": {"force": "avg(force)"}}
# Every run ends with these, so that errors can be planted in them. Each has a kind and a request.
SPECIMENS = {
    "typical": ("typical", {"vector": LIKE, "text": {"query": "slipped"}, "filter": "reviewed"}),
    "kept": ("typical", {"vector": LIKE}),
    "nearest": (
        "nearest",
        {"vector": {"like": ["frame_id = 0", "frame_id = 50"], "combine": "nearest"}},
    ),
    "prompt": ("prompt", {"vector": {"prompt": "a red cup"}, "limit": 11}),
    "text": ("text", {"text": {"query": "cup"}}),
    "pages": ("filter", {"filter": "reviewed"}),
    "subquery": ("subquery", {"filter": FIRM, "group_by": ["reviewed"]} | FIGURES),
    "apart": ("mine", {"vector": LIKE, "limit": 20, "exact": True, "min_separation": 0.05}),
    "clips": ("mine", {"vector": LIKE, "limit": 99, "window": WINDOW}),
    "batch": ("batch", {"queries": [{"filter": FIRM}, {"filter": FIRM}]}),
}


class Asker:
    """The method that is named after a kind makes a request of it."""

    def __init__(self, operator, rng):
        self.operator, self.writers, self.rng = operator, operator.writers, rng
        self.heads = operator.rig.watch.heads

    def any_query(self):
        """Its kind, its table and its request."""
        [kind] = self.rng.choices(list(SHARES), SHARES.values())
        name = COPY if self.operator.has_copy and self._in(4) else self.writers.name
        if self._in(30):
            name = self.rng.choice([it for it in list(self.heads) if it != LABELS])
        request = getattr(self, kind)()
        if choice := self._choice(name):
            request["snapshot"] = choice
        if kind == "subquery" and LABELS in request["filter"] and (side := self._choice(LABELS)):
            request["side_snapshots"] = {LABELS: side}
        if self._in(4):
            request["max_staleness_ms"] = self.rng.choice([0, 2000, 10_000, 70_000, 600_000])
            # A strict bound is refused for a query that reads no head.
            is_named = choice and "at_least" not in choice and choice != {"ref": "main"}
            if is_named and kind != "subquery" and request["max_staleness_ms"] < 60_000:
                del request["max_staleness_ms"]
        if kind not in ("mine", "batch"):
            request["deadline_ms"] = self.rng.choice([1000, 5000, 5000, 15_000])
            request["allow_partial"] = self._in(5)
        return kind, name, request

    def typical(self):
        request = self._ranked(self.rng.choice([{"like": self._example()}, self._values()]))
        return request | {"text": self._text(), "filter": self._filter(), "count": self._in(4)}

    def examples(self):
        return self._ranked({"like": self._examples(), "unlike": self._example()})

    def nearest(self):
        request = self._ranked({"like": self._examples(), "combine": "nearest"})
        return request | self._perhaps(filter=self._filter(), text=self._text())

    def prompt(self):
        request = self._ranked({"prompt": f"a {self.rng.choice(rows.NOTES)}."})
        return request | self._perhaps(filter=self._filter())

    def within(self):
        vector = {"like": self._example(), "max_distance": self.rng.choice([0.05, 0.08, 0.25])}
        request = self._ranked(vector) | {"count": True} | self._perhaps(group_by=["model"])
        # Groups cover every matching row, so the two are refused together.
        if "group_by" in request:
            request.pop("distinct_by", None)
        return request

    def text(self):
        extras = self._perhaps(filter=self._filter(), count=True, distinct_by="episode_id")
        return self._hits() | {"text": self._text()} | extras

    def filter(self):
        order = self.rng.choice(["force DESC", "captured_at", "model"])
        extras = self._perhaps(order_by=order, facets=["model"], distinct_by="episode_id")
        return self._hits() | {"filter": self._filter(), "count": True} | extras

    def subquery(self):
        labelled = f"(SELECT episode_id FROM {LABELS} WHERE grasp = '{{}}')"
        condition = self.rng.choice(
            [
                f"episode_id IN {labelled.format('slip')}",
                f"episode_id IN {labelled.format('miss')} AND reviewed",
                f"episode_id NOT IN {labelled.format('firm')}",
            ]
        )
        request = self.rng.choice([self.typical, self.filter, self.aggregates])()
        return request | {"filter": condition, "count": True}

    def aggregates(self):
        chosen = {f"a{n}": it for n, it in enumerate(self.rng.sample(AGGREGATES, 3))}
        groups = self.rng.sample(GROUPS, self.rng.randint(0, 2))
        extras = self._perhaps(filter=self._filter(), text=self._text())
        return {"limit": 0, "group_by": groups, "aggregates": chosen} | extras

    def altered(self):
        """On a column that alters add and remove."""
        site = {"filter": f"site = '{self.rng.choice(rows.SITES)}'"}
        task = {"text": self._text() | {"column": "task"}}
        request = self.rng.choice([self.typical, self.text, self.aggregates])()
        return request | self.rng.choice([site, task]) | {"count": True}

    def mine(self):
        request = self.rng.choice([self.nearest, self.nearest, self.prompt])()
        request |= {"limit": self.rng.choice([5, 40, 150]), "select": ["frame_id", "stamp"]}
        request |= self._perhaps(filter=self.subquery()["filter"], window=WINDOW)
        return request | ({"min_separation": 0.05} if self._in(2) else {})

    def batch(self):
        kinds = [self.typical, self.subquery, self.subquery, self.prompt, self.aggregates]
        return {"queries": [kind() for kind in kinds]}

    def census(self):
        """It changes if any row comes or goes, or gets another model or review."""
        totals = {"rows": "count(*)", "ids": "sum(frame_id)"}
        return {"limit": 0, "group_by": ["model", "reviewed"], "aggregates": totals}

    def _choice(self, name):
        rng, heads = self.rng, self.heads[name] or self.heads[LABELS]
        earlier = rng.choice(heads[-rng.choice([3, 10, 100]) :])
        moment = datetime.fromtimestamp(time.time() - rng.uniform(0, rng.choice([3, 40])), UTC)
        choices = [None] * 5 + [{"at_least": heads[-1]}, {"at_least": earlier}, {"exact": earlier}]
        choices.append({"as_of": moment.isoformat(timespec="milliseconds")})
        if name not in (LABELS, COPY):
            tags = self.operator.tags if self._in(10) else list(self.operator.kept)
            choices += [{"ref": rng.choice(tags)}] * 2
        return rng.choice(choices)

    def _hits(self):
        select = self.rng.choice([["frame_id", "stamp"], ["frame_id", "notes", "grade"], None])
        return {"limit": self.rng.choice([10, 10, 10, 3, 40]), "select": select}

    def _ranked(self, vector):
        request = self._hits() | {"vector": vector, "exact": self._in(4)}
        return request | ({"distinct_by": "episode_id"} if self._in(6) else {})

    def _values(self):
        centre = rows.centre(self.rng.randrange(self.writers.episodes))
        return {"values": [round(self.rng.gauss(it, 0.3), 3) for it in centre.tolist()]}

    def _example(self):
        """Mostly an anchor, and a few of them far more often than the rest."""
        if self._in(20):
            return f"frame_id = {self.rng.randrange(self.writers.episodes * EPISODE_ROWS)}"
        episode = int(self.writers.first_episodes ** self.rng.random()) - 1
        return f"frame_id = {episode * EPISODE_ROWS}"

    def _examples(self):
        return sorted({self._example() for _ in range(self.rng.randint(2, 6))})

    def _filter(self):
        newest = f"episode_id > {self.writers.episodes - self.rng.randint(5, 40)}"
        return self.rng.choice([*FILTERS, newest, f"frame_id % 11 = {self.rng.randrange(11)}"])

    def _text(self):
        forms = ["{}", "{}", "{} {}", "{} OR {}", '"{} {}"', "{} -{}", "slip* {}", "{} {} OR {}"]
        words = self.rng.sample([it for it in rows.WORDS if not it.startswith("slip")], 3)
        if self._in(8):
            return {"query": " ".join(words), "mode": "any"}
        return {"query": "slipped" if self._in(4) else self.rng.choice(forms).format(*words)}

    def _perhaps(self, **fields):
        return {name: value for name, value in fields.items() if self._in(3)}

    def _in(self, times):
        """True once in so many times."""
        return self.rng.randrange(times) == 0
