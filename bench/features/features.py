"""Times each feature alone, one query at a time, through HTTP, the CLI and the Python client.
Needs `pip install ./clients/python numpy 'pyiceberg[sql-sqlite,pyarrow]'`."""

import argparse
import json
import random
import re
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from statistics import mean, median
from typing import Any
from urllib.error import HTTPError

import lakepin
from common import runner
from common.deployment import VECTOR, Deployment, Json, call, cpu_seconds, peak_memory_bytes, say
from features import labels
from features.frames import Frames
from features.reviews import Reviews
from lakepin.query import request_for

TABLES = {"frames": Frames, "reviews": Reviews}
PATIENT: Any = {"deadline_ms": 60_000}
EXPORTED_ROWS = 500_000
COLUMNS = [
    "HTTP ms",
    "worst",
    "CLI ms",
    "Python ms",
    "CPU ms",
    "usual",
    "search ms",
    "waves",
    "requests",
]


def features(table: Frames, client: lakepin.Table) -> dict[str, Callable[[], Json]]:
    """Each makes new arguments for the Python client's `search`."""
    rng = random.Random(1)

    def keys(count: int) -> Json:
        literals = (repr(table.key_of(number)) for number in rng.sample(range(table.rows), count))
        return {"filter": f"{table.key} IN ({','.join(literals)})"}

    live = client.search(**keys(5_000), select=[table.key], limit=5_000, **PATIENT).to_list()
    live.sort(key=lambda row: row[table.key])

    def like() -> Json:
        return {"like": f"{table.key} = {rng.choice(live)[table.key]!r}"}

    def words(count: int, between: str = " ") -> Json:
        return {"text": between.join(rng.sample(table.common_words, count))}

    def wide_range() -> Json:
        return {"filter": table.share_of_rows(rng, 0.5)}

    def examples(count: int) -> list[str]:
        return [like()["like"] for _ in range(count)]

    @cache
    def radius(hits: int) -> float:
        """It comes from other examples than those that are timed, whose rows it would warm."""
        found = (client.search(**like(), limit=hits, select=[], **PATIENT) for _ in range(3))
        return float(median(result.to_arrow()["_score"][-1].as_py() for result in found))

    def within(hits: int) -> Json:
        return like() | {"max_distance": radius(hits)}

    def counted(where: str) -> Json:
        return {"filter": where, "count": True}

    latest = client.search(order_by=f"{table.time} DESC", limit=1, **PATIENT).to_list()
    now, by_day = latest[0][table.time], f"date_trunc('day', {table.time})"
    tallies = {"count": True, "facets": table.facets}
    groups = {"distinct_by": table.group}
    by_week = [table.label, f"date_trunc('week', {table.time})"]
    rates = {"rows": "count(*)", "rate": f"avg({table.failure})"}
    labelled = {
        "rare": table.rare,
        "scattered": table.scattered,
        "rows": labels.slipped(table.key, "row_key"),
        "usual": table.usual,
        "groups": labels.slipped(table.group, "group_key"),
    }

    def counted_among(where: str) -> Json:
        return counted(f"{where} AND {wide_range()['filter']}") | {"limit": 0}

    def like_among(where: str) -> Json:
        return like() | {"filter": where}

    def of_half(**counts: object) -> Json:
        return wide_range() | {"limit": 0} | counts

    def first_subquery() -> Json:
        where = labels.slipped(table.key, "row_key", f"group_key > {rng.randrange(20_000)}")
        return counted(where) | {"limit": 0}

    return {
        "key": lambda: {"filter": like()["like"]},
        "vector": like,
        "vector, IN 10,000": lambda: keys(10_000) | like(),
        "vector, wide range": lambda: wide_range() | like(),
        "vector, word, wide range": lambda: wide_range() | like() | words(1),
        "phrase": lambda: {"text": f'"{rng.choice(table.phrases)}" {words(1)["text"]}'},
        "common words": lambda: words(2) | wide_range(),
        "OR of 5": lambda: words(5, " OR "),
        "vector, limit 1,000": lambda: like() | {"limit": 1000},
        "vector, limit 10,000": lambda: like() | {"limit": 10_000},
        "BM25, limit 1,000": lambda: words(2) | {"limit": 1000},
        "BM25, limit 10,000": lambda: words(2) | {"limit": 10_000},
        "filter, limit 10,000": lambda: wide_range() | {"limit": 10_000},
        "count": lambda: words(1) | wide_range() | {"count": True, "limit": 0},
        "facets": lambda: words(1) | wide_range() | {"facets": table.facets},
        "order_by": lambda: words(1) | wide_range() | {"order_by": f"{table.time} DESC"},
        "vector, distinct of many": lambda: like() | {"distinct_by": table.group},
        "vector, distinct of few": lambda: like() | {"distinct_by": table.label},
        "BM25, distinct of many": lambda: words(2) | {"distinct_by": table.group},
        "BM25, distinct of few": lambda: words(1) | {"distinct_by": table.label},
        "fusion": lambda: like() | words(2) | {"rank": "fusion"},
        "exact": lambda: like() | {"exact": True},
        "wide column": lambda: like() | {"select": [table.key, table.wide_column]},
        "10,000 vectors": lambda: wide_range() | {"limit": 10_000, "select": [VECTOR]},
        "vector, page 20": lambda: like() | {"limit": 100, "page": 20},
        "BM25, page 20": lambda: words(2) | {"limit": 100, "page": 20},
        "groups, page 20": lambda: words(1) | groups | {"limit": 100, "page": 20},
        "groups, page 4 of 5,000": lambda: wide_range() | groups | {"limit": 5000, "page": 4},
        "examples, 5 and 5": lambda: {"like": examples(5), "unlike": examples(5)},
        "examples, 100 and 100": lambda: {"like": examples(100), "unlike": examples(100)},
        "nearest of 20 examples": lambda: {"like": examples(20), "combine": "nearest"},
        "within, 10 of 200": lambda: within(200),
        "within, facets of 200": lambda: within(200) | tallies,
        "within, facets of 10,000": lambda: within(10_000) | tallies | groups,
        "groups, count": lambda: wide_range() | groups | {"count": True},
        "groups, facets": lambda: wide_range() | groups | tallies,
        "facets by day": lambda: wide_range() | {"facets": [by_day]},
        "facets by day, groups": lambda: wide_range() | groups | {"facets": [by_day]},
        "weeks, facets": lambda: of_half(facets=[*by_week, table.verdict]),
        "weeks, rates": lambda: of_half(group_by=by_week, aggregates=rates),
        "weeks, means": lambda: of_half(
            group_by=by_week, aggregates={"mean": f"avg({table.measurement})"}
        ),
        "all labels, facets": lambda: of_half(facets=table.facets),
        "all labels, rates": lambda: of_half(group_by=table.facets, aggregates=rates),
        **{f"label {name}, count": partial(counted_among, it) for name, it in labelled.items()},
        **{f"label {name}, vector": partial(like_among, it) for name, it in labelled.items()},
        "label rows, first time": first_subquery,
        "filter, ILIKE": lambda: counted(f"{table.name_column} ILIKE '%{rng.randrange(99)}%'"),
        "filter, %": lambda: counted(f"{table.number} % {rng.randrange(7, 999)} = 0"),
        "filter, now()": lambda: (
            counted(f"{table.time} > now() - INTERVAL {rng.randrange(9999)} MINUTE") | {"now": now}
        ),
        "filter, ::DATE": lambda: (
            counted(f"{table.time}::DATE = today() - {rng.randrange(3)}") | {"now": now}
        ),
    }


def episode_features(table: Frames, client: lakepin.Table) -> dict[str, Callable[[], Json]]:
    """Those of samples, joins and clips, each after what its cost is held against."""
    rng = random.Random(2)
    join = {"join": {"ep": {"table": labels.EPISODES, "on": [table.group]}}}
    clips = {"by": [table.group], "order": table.time}

    def half(**query: object) -> Json:
        return {"filter": table.share_of_rows(rng, 0.5)} | query

    def moment(length: int) -> Json:
        """Some rows of an episode in a row. Deletes may have left it fewer."""
        episode = f"{table.group} = {rng.randrange(table.rows // labels.EPISODE_ROWS)}"
        rows = client.search(filter=episode, select=[table.key], limit=1000, **PATIENT).to_list()
        keys = sorted(row[table.key] for row in rows)
        if len(keys) < 2:
            return moment(length)
        keys = keys[rng.randrange(max(len(keys) - length, 0) + 1) :][:length]
        return {"clips": clips, "like": f"{table.key} BETWEEN {keys[0]} AND {keys[-1]}"}

    def steps() -> Json:
        both = [f"{table.rare} AND reviewed", table.failure]
        return half(clips=clips | {"steps": both, "within": "1s"}, count=True)

    return {
        "episodes: order_by": lambda: half(order_by=table.time),
        "episodes: sample": lambda: half(sample={"seed": rng.randrange(999), "key": [table.key]}),
        "episodes: facet": lambda: half(facets=["site"], limit=0),
        "episodes: joined facet": lambda: half(facets=["ep.kind"], limit=0, **join),
        "episodes: joined select": lambda: half(order_by=table.time, select=["ep.kind"], **join),
        "episodes: steps": steps,
        "clips of 8 rows": lambda: moment(8),
        "clips of 30 rows": lambda: moment(30),
        "clips of 100 rows": lambda: moment(100),
        "clips of 30, filter": lambda: moment(30) | {"filter": table.usual},
        "clips of 30, 100 hits": lambda: moment(30) | {"limit": 100},
    }


def elapsed_ms(action: Callable[..., object], *arguments: Any, **options: Any) -> float:
    started = time.monotonic()
    action(*arguments, **options)
    return (time.monotonic() - started) * 1e3


class Ways:
    """The three ways to ask a node."""

    def __init__(self, table: Frames) -> None:
        self.table, self.url = table, table.nodes[0].url
        self.client = lakepin.Client(self.url).table(table.name)

    def turned(self, query: Json) -> Any:
        """The query for its `page`, which it takes the pages before to find."""
        for _ in range(query.pop("page", 1) - 1):
            query["cursor"] = self.client.search(**query, **PATIENT).next_cursor
        return query | PATIENT

    def cpu_ms(self) -> float:
        return 1e3 * sum(cpu_seconds(node.process.pid) for node in self.table.nodes)

    def http(self, query: Any) -> Json:
        request, cpu_ms = request_for(query) | {"explain": True}, self.cpu_ms()
        started = time.monotonic()
        answer = call(f"{self.url}/v1/tables/{self.table.name}/search", "POST", request)
        times = {"HTTP ms": (time.monotonic() - started) * 1e3, "CPU ms": self.cpu_ms() - cpu_ms}
        explain = json.loads(answer)["explain"]
        times["search ms"] = sum(stage["search_ms"] for stage in explain["stages"])
        return times | {"waves": explain["waves"], "requests": explain["store_requests"]}

    def cli(self, query: Any, *options: str) -> None:
        command = [str(self.table.lakepin), "search", self.table.name, f"--url={self.url}"]
        request = json.dumps(request_for(query)).encode()
        subprocess.run(
            [*command, "--request=/dev/stdin", *options],
            input=request,
            capture_output=True,
            check=True,
        )

    def measure(self, make: Callable[[], Json]) -> Json:
        """Each way has a query of its own."""
        return (
            self.http(self.turned(make()))
            | {"CLI ms": elapsed_ms(self.cli, self.turned(make()))}
            | {"Python ms": elapsed_ms(self.client.search, **self.turned(make()))}
        )

    def recall(self, make: Callable[[], Json], count: int) -> float:
        """The share of the exact hits that `count` searches find."""
        found = wanted = 0
        for query in (make() | PATIENT | {"select": [self.table.key]} for _ in range(count)):
            hits, best = (
                set(self.client.search(**query, exact=exact).to_arrow()[0].to_pylist())
                for exact in (False, True)
            )
            found, wanted = found + len(hits & best), wanted + len(best)
        return found / max(wanted, 1)

    def export(self) -> Json:
        """Writes the same rows to Parquet through the CLI, and then through Python."""
        share = min(1, EXPORTED_ROWS / self.table.rows)
        query: Any = {"filter": self.table.share_of_rows(random.Random(1), share)}
        path, cpu_ms = self.table.folder / "export.parquet", self.cpu_ms()
        rows = self.client.search(**query, count=True, limit=0).count or 0
        cli_ms = elapsed_ms(self.cli, query, "--all", f"--output={path}")
        cpu_ms = self.cpu_ms() - cpu_ms
        python_ms = elapsed_ms(self.client.export, path, **query)
        path.unlink()
        figures = {"rows": rows, "CLI ms": cli_ms, "Python ms": python_ms, "CPU ms": cpu_ms}
        say(f"export: {', '.join(f'{value:.0f} {name}' for name, value in figures.items())}")
        return figures


def crowd(ways: Ways, makers: dict[str, Callable[[], Json]], args: argparse.Namespace) -> Json:
    """Many clients that each send first pages of random features without a pause, to all nodes."""
    end = time.monotonic() + args.seconds

    def client(number: int) -> Counter[str]:
        rng, outcomes = random.Random(number), Counter[str]()
        while time.monotonic() < end:
            query: Any = rng.choice([*makers.values()])() | {"deadline_ms": 20_000}
            query.pop("page", None)
            url = f"{rng.choice(ways.table.nodes).url}/v1/tables/{ways.table.name}/search"
            try:
                call(url, "POST", request_for(query))
                outcomes["200"] += 1
            except HTTPError as refusal:
                outcomes[str(refusal.code)] += 1
        return outcomes

    with ThreadPoolExecutor(args.crowd) as pool:
        outcomes = sum(pool.map(client, range(args.crowd)), Counter[str]())
    say(f"{args.crowd} clients at once, by status: {dict(outcomes)}")
    return dict(outcomes)


def summed_up(runs: list[Json]) -> Json:
    """Median times, mean costs and the median CPU time."""
    values = {name: [run[name] for run in runs] for name in runs[0]}
    medians = {name: median(values[name]) for name in ("HTTP ms", "CLI ms", "Python ms")}
    means = {name: mean(figures) for name, figures in values.items()}
    return means | medians | {"worst": max(values["HTTP ms"]), "usual": median(values["CPU ms"])}


def time_features(ways: Ways, args: argparse.Namespace) -> Json:
    results: Json = {}
    time.sleep(args.warm_up)
    say(f"{'':<26}{''.join(f'{column:>10}' for column in COLUMNS)}")
    every = features(ways.table, ways.client)
    every |= episode_features(ways.table, ways.client) if ways.table.has_episodes else {}
    makers = {name: make for name, make in every.items() if re.search(args.only, name)}
    # The features take turns, so that none finds the caches warmer than another does.
    turns = [{name: ways.measure(it) for name, it in makers.items()} for _ in range(args.queries)]
    for name in makers if turns else ():
        results[name] = summed_up([turn[name] for turn in turns])
        say(f"{name:<26}{''.join(f'{results[name][column]:>10.1f}' for column in COLUMNS)}")
    for name in [it for it in results if re.fullmatch("label .*, vector", it)]:
        results[name]["recall"] = ways.recall(makers[name], args.queries)
        say(f"{name}: a recall of {results[name]['recall']:.3f}")
    if args.queries and re.search(args.only, "export"):
        results["export"] = ways.export()
    if args.crowd:
        results["crowd"] = crowd(ways, makers, args)
    peaks = [peak_memory_bytes(node.process.pid) for node in ways.table.nodes]
    say(f"peak memory of the nodes, MB: {[peak // 10**6 for peak in peaks]}")
    return results | {"peak_memory_bytes": peaks}


def scenario(table: Deployment, args: argparse.Namespace) -> Json:
    assert isinstance(table, Frames)
    labels.create(table)
    ways = Ways(table)
    results = {"features": time_features(ways, args)}
    if args.delete:
        with table.fast_store():
            snapshot = table.delete_a_third()
            ways.client.search(at_least=snapshot, limit=0, **PATIENT)
        say("with a third of the rows deleted")
        results["after deletes"] = time_features(ways, args)
    return results


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--table", type=TABLES.get, dest="deployment", default="frames", help="or reviews")
    add("--delete", action="store_true", help="then delete a third of the rows, and time again")
    add("--queries", type=int, default=5, help="of each feature, in each way")
    add("--crowd", type=int, default=0, help="then this many clients at once, for the peak memory")
    add("--only", default="", help="the features whose names match this regular expression")
    parser.set_defaults(warm_up=10)
    runner.main(parser, scenario)
