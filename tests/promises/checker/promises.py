"""The promises that a record can show to be broken, each with the page that makes it.

journal/checking-0.5.0.md lists those that it cannot.
"""

from enum import Enum


class Promise(Enum):
    # 1. One snapshot.
    COMMITTED = "An answer names a snapshot and a schema that its table has had. docs/promises.md"
    LIVE = "Each hit is a live row of that snapshot, at its file and position. docs/promises.md"
    FIELDS = "Each hit has the selected fields, with that snapshot's values. docs/promises.md"
    SCORES = "Each score is the exact distance or BM25 in that snapshot. docs/queries.md"
    PAGES = "All pages have one snapshot of each table, and no row comes twice. docs/queries.md"
    BATCH = "A batch has one snapshot of each table, and answers each query once. docs/http.md"
    SIDE = "An answer names the snapshot of each table that a subquery read. docs/filters.md"
    REPEATS = "With its `reading`, a query means the same again, or is refused. docs/snapshots.md"

    # 2. Never older than asked.
    FRESH = "The snapshot was the head within 60 s, or `max_staleness_ms`. docs/promises.md"
    STALENESS = "An answer over 60 s old has a true `staleness_ms`. docs/snapshots.md"
    AT_LEAST = "`at_least` gives that snapshot or a descendant. docs/promises.md"
    NAMED = "`exact`, `ref` and `as_of` give that snapshot, in its own schema. docs/snapshots.md"

    # 3. Equal to a scan.
    MATCHES = "Each hit passes the filter and the text, and is no example. docs/queries.md"
    ORDER = "Hits come best first, and one for each value of `distinct_by`. docs/queries.md"
    BEST = "Unless a search is approximate, it leaves out no better row. docs/queries.md"
    RECALL = "Recall is at least 0.95 for each kind of query. docs/promises.md"
    COUNTS = "Counts and facets are exact. docs/queries.md"
    AGGREGATES = "Groups and aggregates equal DuckDB's. docs/queries.md"
    APART = "Mined hits lie at least `min_separation` apart. docs/mining.md"
    CLIPS = "A mined set holds just the rows around its hits, clip by clip. docs/mining.md"

    # 4. Whole versions, and nothing lost.
    COMMITS = "Another engine finds every commit that a writer had confirmed. docs/promises.md"
    HARMLESS = "lakepin's commits change only its own properties and tags. docs/guide.md"
    ALTERS = "An alter holds for the head from then on, and for no older one. docs/indexes.md"
    KEPT = "A kept snapshot stays, under its name and with its definition. docs/snapshots.md"
    VERIFIED = "The index covers every live row once, as `verify` shows. docs/cli.md"
    NO_CRASH = "No process ends by itself or panics. docs/operations.md"
    RECOVERS = "After faults, everything works again without a command. docs/operations.md"

    # 5. Nothing silently partial.
    WHOLE = "An answer has all its hits, unless it may and does list omissions. docs/promises.md"
    CURSOR = "A cursor comes whenever hits remain, and lasts 70 s. docs/queries.md"
    DEADLINE = "A node that is up answers or refuses by the deadline. docs/queries.md"
    ERRORS = "An error has a documented code, and is worth a retry or true. docs/http.md"

    # A refusal breaks few of these, so a record of little else would prove nothing.
    ANSWERED = "At least half of a run's requests are answered. docs/testing.md"


class Broken(Exception):
    def __init__(self, promise, detail):
        super().__init__(promise.name, detail)
        self.promise, self.detail = promise, detail


def require(condition, promise, *details):
    if not condition:
        raise Broken(promise, " ".join(map(str, details)))
