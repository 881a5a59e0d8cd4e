"""W229: beside any other field, each field of a request changes the answer or is refused."""

import base64
import itertools
import json
from datetime import UTC, datetime, timedelta

import numpy as np
import pyarrow as pa
import pytest
from harness import Service, vectors
from harness.encoders import StandIn
from web.steps import PIXEL

CONSENTS = True
ROWS, THEN = 600, datetime(2025, 1, 1, tzinfo=UTC)
LIKE = {"vector.like": ["id = 1", "id = 2"]}
WORDS = {"text.query": "cup -lid"}
FUSED = LIKE | WORDS | {"rank": "fusion"}
RECENT = {"filter": "seen > now() - INTERVAL 9000 DAY"}
LABELLED = {"filter": "episode IN (SELECT episode FROM robots.labels)"}
STEPS = ["id >= 0", "id % 10 > 5"]
SOURCES = {"vector.values", "vector.like", "vector.prompt", "vector.image"}
# They govern how an answer comes about, and must leave that of a healthy cluster as it is.
MANNERS = {"allow_partial", "priority"}
# These have a value that no request can meet, so an answer shows that it was ignored.
UNMEETABLE = {"deadline_ms", "reading"}
# One vector is its own nearest. In the other pairs, both fields ask for the same.
HOLD_ANYWAY = {("vector.combine", source) for source in SOURCES - set(LIKE)}
for same in ["now batch.now", "side_snapshots batch.side_snapshots", "batch.snapshot batch.resume"]:
    HOLD_ANYWAY |= set(itertools.permutations(same.split()))


def fields_for(first, first_label):
    """Each field's value, and the other fields without which it has nothing to act on."""
    shared = {
        "now": ("2049-09-01T00:00:00Z", RECENT),
        "snapshot": ({"exact": first}, {}),
        "side_snapshots": ({"robots.labels": first_label}, LABELLED),
        "max_staleness_ms": (59_000, {}),
    }
    search = shared | {
        "vector.values": ([1] * 32, {}),
        "vector.like": (LIKE["vector.like"], {}),
        "vector.prompt": ("a cup", {}),
        "vector.image": (base64.b64encode(PIXEL).decode(), {}),
        "vector.column": ("wrist", LIKE),
        "vector.unlike": ("id = 3", LIKE),
        "vector.combine": ("nearest", LIKE),
        "vector.max_distance": (0.9, LIKE | {"limit": ROWS}),
        "text.query": (WORDS["text.query"], {}),
        "text.column": ("task", WORDS),
        "text.columns": (["notes", "task"], WORDS),
        "text.mode": ("any", WORDS),
        "filter": ("id % 5 = 4", {}),
        "since": ({"snapshot": {"exact": first}, "key": ["id"]}, {}),
        "join": ({"own": {"table": "robots.episodes", "on": ["episode"]}}, {}),
        "select": (["id"], {}),
        "limit": (300, {}),
        "distinct_by": ("model", {}),
        "count": (True, {}),
        "facets": (["model"], {}),
        "group_by": (["model"], {}),
        "aggregates": ({"last": "max(id)"}, {}),
        "order_by": ("id DESC", {}),
        "sample": ({"seed": 7, "key": ["id"]}, {}),
        "clips": ({"by": ["episode"], "order": "id", "steps": STEPS, "within": 9}, {}),
        "rank": ("fusion", LIKE | WORDS),
        "weights": ({"text": 3}, FUSED),
        "cursor": ("that of the first hit", {}),
        "explain": (True, {}),
        "exact": (True, LIKE | {"explain": True}),
        "allow_partial": (True, {}),
        "priority": ("bulk", {}),
        "deadline_ms": (0, {}),
        "reading": ({"schema_id": 99}, {}),
    }
    batch = {f"batch.{name}": field for name, field in shared.items()}
    batch["batch.resume"] = ("that of a batch on the first snapshot", {})
    window = {"by": "episode", "order": "id", "around": 1}
    mine = {"min_separation": (0.85, LIKE), "window": (window, {})}
    mine["per"] = ({"model": 1}, {})
    # It holds only beside its own `reading`, which `test_mining_again.py` tries.
    mine["among"] = ({"a.parquet": [1]}, LIKE)
    return {"search": search, "batch": search | batch, "mine": search | mine}


def rows_of(ids):
    rng, words = np.random.default_rng(ids[0]), ["cup", "lid", "bowl"]
    columns = {"id": ids, "episode": [it // 10 for it in ids]}
    columns["model"] = rng.integers(-300, 100, len(ids)).clip(0)
    columns["seen"] = [THEN + timedelta(days=int(it)) for it in rng.choice(20, len(ids))]
    for name in ["notes", "task"]:
        columns[name] = [" ".join(rng.choice(words, 3)) for _ in ids]
    for name in ["top", "wrist"]:
        columns[name] = vectors(rng.normal(size=(len(ids), 32)))
    return pa.table(columns)


class Routes:
    """Sends requests whose fields have flat names, such as `vector.like` and `batch.now`."""

    def __init__(self, service, first, first_label):
        self.service, self.first, self.known = service, first, {}
        self.fields = fields_for(first, first_label)
        began = self.post("batch", {"queries": [], "snapshot": {"exact": first}})
        self.resume = began.headers["Lakepin-Resume"]

    def post(self, route, body):
        url = f"{self.service.urls[0]}/v1/tables/robots.frames/{route}"
        return self.service.http.post(url, json=body)

    def outcome(self, route, flat):
        """The text of a refusal, or all that an answer shows."""
        if (key := json.dumps([route, flat], sort_keys=True)) not in self.known:
            self.known[key] = self._outcome(route, flat)
        return self.known[key]

    def _outcome(self, route, flat):
        body = {"deadline_ms": 60_000}
        for name, value in flat.items():
            *outer, inner = name.split(".")
            (body.setdefault(outer[0], {}) if outer else body)[inner] = value
        if route == "search" and body.pop("cursor", None):
            body["cursor"] = self.post(route, body | {"limit": 1}).json().get("next_cursor")
        if route == "batch":
            shared = body.pop("batch", {})
            body = shared | {"queries": [body]} | {"resume": shared.get("resume") and self.resume}
        response = self.post(route, body)
        if route == "mine" and response.ok:
            reader = pa.ipc.open_stream(response.content)
            parts = list(reader.iter_batches_with_custom_metadata())
            answer = {key.decode(): json.loads(it) for key, it in reader.schema.metadata.items()}
            answer["hits"] = [row for rows, _ in parts for row in rows.to_pylist()]
            answer["explain"] = json.loads((parts and parts[-1][1] or {}).get(b"explain", "{}"))
        else:
            answer = json.loads(response.text.splitlines()[0])
        if error := answer.get("error"):
            assert error["code"] == "bad_request", (flat, error)
            return error["message"]
        present = {it: it in answer for it in ["head_age_ms", "next_cursor"]}
        present["explain"] = answer.get("explain", {}).get("plan")
        # The request's own words are no sign that they were heeded.
        return answer | present | dict.fromkeys(["reading", "now", "model"])


@pytest.fixture(scope="module")
def routes(lake):
    with StandIn() as encoder:
        places = ",".join(f"robots.frames:{column}={encoder.url}" for column in ["top", "wrist"])
        service = Service(lake, nodes=1, LAKEPIN_ENCODER=places)
        table = lake.create_table("robots.frames", rows_of(range(ROWS - 100)))
        flags = "--vector=top,wrist", "--text=notes,task", "--filter=id,episode,model,seen"
        service.index(table, *flags)
        labels = lake.create_table("robots.labels", pa.table({"episode": range(1, 60, 2)}))
        service.index(labels, "--filter=episode")
        episodes = lake.create_table("robots.episodes", pa.table({"episode": range(60)}))
        service.index(episodes, "--filter=episode")
        firsts = [str(it.current_snapshot().snapshot_id) for it in (table, labels)]
        table.append(rows_of(range(ROWS - 100, ROWS)))
        labels.append(pa.table({"episode": range(0, 60, 2)}))
        service.catch_up(table)
        service.catch_up(labels)
        yield Routes(service, *firsts)


def request_with(fields, pair, without=None):
    needed = [fields[name][1] for name in pair]
    request = needed[0] | needed[1]
    if SOURCES & set(pair):
        request.pop("vector.like", None)
    request |= {name: fields[name][0] for name in pair}
    filters = [it["filter"] for it in needed if "filter" in it]
    filters += [fields["filter"][0]] * ("filter" in pair and without != "filter")
    request["filter"] = " AND ".join(filters)
    return {name: it for name, it in request.items() if name != without or name == "filter"}


def test_every_field_is_tried(routes):
    document = routes.service.http.get(f"{routes.service.urls[0]}/openapi.json").json()

    def names(schema, prefix=""):
        return {prefix + it for it in document["components"]["schemas"][schema]["properties"]}

    search = names("SearchRequest") - {"vector", "text"}
    search |= names("VectorSearch", "vector.") | names("TextSearch", "text.")
    assert set(routes.fields["search"]) == search
    assert set(routes.fields["mine"]) == search | names("MineRequest") - {"vector", "text"}
    assert set(routes.fields["batch"]) == search | names("BatchRequest", "batch.") - {
        "batch.queries"
    }


@pytest.mark.parametrize("route", ["search", "batch", "mine"])
def test_no_field_is_ignored_beside_another(routes, route):
    fields, faults, answered = routes.fields[route], [], set()
    for name, other in itertools.permutations(fields, 2):
        request = request_with(fields, (name, other))
        outcome = routes.outcome(route, request)
        if isinstance(outcome, str):
            blamed = outcome.partition(":")[0]
            assert any(blamed in it for it in request), (request, outcome)
            continue
        answered.add(name)
        rest = routes.outcome(route, request_with(fields, (name, other), without=name))
        # Only a search's first page shows the age that it was held to.
        is_unseen = name.endswith("max_staleness_ms") and (route != "search" or other == "cursor")
        # The plan of `mine` does not say how it scans, and in so small a table it misses no row.
        is_unseen |= (route, name) == ("mine", "exact")
        is_moot = name in MANNERS or (name, other) in HOLD_ANYWAY or is_unseen
        if name in UNMEETABLE or (outcome == rest) != is_moot:
            faults.append((name, other))
    assert not faults, str(faults)
    assert set(fields) - answered == UNMEETABLE | set(NEVER[route])


NEVER = {
    "search": [],
    "batch": ["snapshot", "max_staleness_ms", "cursor"],
    "mine": ["cursor", "clips", "count", "facets", "group_by", "aggregates", "among"],
}


@pytest.mark.parametrize(
    "route, request_, cause",
    [
        ("search", {"distinct_by": "model", "aggregates": {"n": "count(*)"}}, "distinct_by: "),
        ("batch", {"distinct_by": "model", "group_by": ["episode"]}, "distinct_by: "),
        ("search", {"order_by": "model DESC", "group_by": ["model"], "limit": 0}, "order_by: "),
        ("batch", {"priority": "normal"}, "priority: "),
        ("mine", {"priority": "normal"}, "priority: "),
        (
            "search",
            {"priority": "normal", "vector.max_distance": 1, "count": True} | LIKE,
            "priority: ",
        ),
        ("search", {"max_staleness_ms": 0, "snapshot.as_of": "2025-01-01"}, "max_staleness_ms: "),
        ("mine", {"max_staleness_ms": 0, "snapshot.ref": "v1"}, "max_staleness_ms: "),
        ("batch", {"batch.max_staleness_ms": 0, "batch.snapshot": {"ref": "v1"}}, "max_stale"),
        ("batch", {"batch.resume": True, "batch.max_staleness_ms": 0}, "max_staleness_ms: "),
        ("batch", {"batch.resume": True, "batch.now": "2030-01-01T00:00:00Z"}, "now: "),
        ("batch", {"batch.resume": True, "batch.snapshot": {"ref": "main"}}, "snapshot: "),
        ("batch", {"batch.resume": True, "batch.snapshot": {"exact": "7"}}, "snapshot: "),
        ("search", {"side_snapshots": {"robots.labels": {"id": "7", "ref": "v1"}}}, "side_snap"),
    ],
)
def test_what_was_once_ignored_is_refused(routes, route, request_, cause):
    assert str(routes.outcome(route, request_)).startswith(cause)


def test_a_later_page_takes_no_other_now(routes):
    request = RECENT | {"now": "2030-01-01T00:00:00.0000001Z"}
    request["cursor"] = routes.post("search", request).json()["next_cursor"]
    assert routes.post("search", request).ok
    assert routes.post("search", request | {"now": "2031-01-01T00:00:00Z"}).status_code == 400


@pytest.mark.parametrize("route", ["search", "batch", "mine"])
def test_a_field_in_the_url_is_refused(routes, route):
    response = routes.post(f"{route}?limit=5", {"queries": []} if route == "batch" else {})
    assert response.status_code == 400 and "JSON body" in response.text
