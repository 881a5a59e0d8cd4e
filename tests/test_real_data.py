"""198,431 robot instructions that people wrote, embedded with all-MiniLM-L6-v2."""

import random
from functools import cache
from statistics import mean

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Oracle, outside_data, words
from harness.oracle import CLOSE
from harness.outside import CACHE

CONSENTS = True
QUERIES_A_KIND = 100
FILTER_COLUMNS = "id,episode_id,step,kind,split,task_type,scene,room_type,object,receptacle,action"
# Prompts that no row holds, many of them far from every row.
PROMPT_FORMS = [
    "the gripper slipped and dropped the {}",
    "where did I leave my {}?",
    "tidy away the {} before the guests arrive",
    "{}",
    "a blurry photo of a broken {}",
]
PROMPT_THINGS = (
    "mug,laptop,sharp knife,car keys,wet towel,tomato,credit card,pillow,torque wrench,"
    "birthday cake,soap,alarm clock,bicycle,cat,frying pan,remote,tax return,vase,umbrella,battery"
).split(",")


@pytest.fixture(scope="module")
def instructions():
    return pq.read_table(outside_data("robot-instructions/robot-instructions.parquet"))


@pytest.fixture(scope="module")
def vectors(instructions, encoder):
    saved = CACHE / "robot-instructions-minilm.npy"
    if not saved.exists():
        CACHE.mkdir(exist_ok=True)
        np.save(
            unfinished := saved.with_suffix(".tmp.npy"), encoder(instructions["text"].to_pylist())
        )
        unfinished.rename(saved)
    return np.load(saved)


@pytest.fixture(scope="module")
def oracle(instructions):
    rows = instructions.append_column("id", pa.array(np.arange(len(instructions))))
    return Oracle(rows, key="id", text="text")


@pytest.fixture(scope="module")
def table(lake, service, oracle, vectors):
    lists = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    rows = oracle.rows.append_column("embedding", lists.cast(pa.list_(pa.float32())))
    table = lake.create_table("robots.instructions", rows[:120_000])
    table.append(rows[120_000:])
    columns = ["--vector=embedding", "--text=text", f"--filter={FILTER_COLUMNS}"]
    service.index(table, *columns, "--metric=cosine")
    return table


@pytest.fixture(scope="module")
def prompts(encoder):
    return encoder([form.format(thing) for form in PROMPT_FORMS for thing in PROMPT_THINGS])


@pytest.fixture(scope="module")
def holders(oracle):
    """The rows that hold a word."""
    rows = [set(row) for row in oracle.tokens("text")]
    return cache(lambda word: np.array([word in row for row in rows]))


def a_word(row, rng):
    return rng.choice(words.tokens(row["text"]))


# What restricts each kind of query, given the row nearest to its vector and an unrelated row.
RESTRICTIONS = {
    "nothing": lambda near, other, rng: {},
    "broad filter": lambda near, other, rng: {"filter": "room_type = 'kitchen'"},
    "narrow filter": lambda near, other, rng: {"filter": f"scene = '{other['scene']}'"},
    "one episode": lambda near, other, rng: {"filter": f"episode_id = '{other['episode_id']}'"},
    "correlated filter": lambda near, other, rng: {
        "filter": f"room_type = '{near['room_type']}' AND kind = '{near['kind']}'"
    },
    "anti-correlated filter": lambda near, other, rng: {
        "filter": f"room_type <> '{near['room_type']}' AND action <> '{near['action']}'"
    },
    "word and filter": lambda near, other, rng: {
        "text": {"query": a_word(near, rng)},
        "filter": "split = 'train' AND step > 0",
    },
    "unrelated word": lambda near, other, rng: {"text": {"query": a_word(other, rng)}},
}


@pytest.mark.parametrize("restriction", RESTRICTIONS)
@pytest.mark.parametrize("source", ["like", "prompt"])
def test_recall_is_at_least_95_percent(
    service, table, oracle, vectors, prompts, holders, source, restriction, report_figure
):
    rng, recalls = random.Random(f"{source} {restriction}"), []
    for prompt in prompts[:QUERIES_A_KIND]:
        example, other = rng.sample(range(len(vectors)), 2)
        distances = 1 - vectors @ (vectors[example] if source == "like" else prompt)
        near, other = oracle.rows.take([distances.argmin(), other]).to_pylist()
        request = RESTRICTIONS[restriction](near, other, rng)
        matches = np.zeros(len(vectors), bool)
        matches[oracle.where(request.get("filter"))] = True
        if "text" in request:
            matches &= holders(request["text"]["query"])
        if source == "like":
            matches[example] = False
        vector = {"like": f"id = {example}"} if source == "like" else {"values": prompt.tolist()}

        hits = service.search(table, vector=vector, **request)["hits"]
        found = [oracle.check_row(hit) for hit in hits]
        best = np.sort(distances[matches])[:10]
        assert len(set(found)) == len(found) == len(best) and matches[found].all()
        assert [hit["score"] for hit in hits] == pytest.approx(distances[found], abs=1e-5)
        if found:
            # A quarter of the rows repeat a sentence, so a row that ties with the tenth counts.
            recalls.append(np.mean(distances[found] <= best[-1] + CLOSE))
    report_figure(f"recall@10 of {source} with {restriction}: {mean(recalls):.3f}")
    assert mean(recalls) >= 0.95


@pytest.mark.parametrize(
    "request_",
    [
        {"text": {"query": "microwave"}},
        {"text": {"query": "the"}, "limit": 100},
        {"text": {"query": "slipped"}},
        {"text": {"query": '"turn on the lamp" OR flashlight -desk'}},
        {"text": {"query": "put knife -sink"}, "filter": "action = 'PutObject'"},
        {"text": {"query": "chilled OR cold"}, "filter": "object IS NULL", "distinct_by": "scene"},
        {"filter": "NOT receptacle IN ('Fridge', 'Desk') AND step BETWEEN 3 AND 5"},
        {"filter": "scene LIKE 'FloorPlan2%' OR task_type IS NULL", "order_by": "step DESC"},
    ],
    ids=str,
)
def test_text_and_filters_are_exact(service, table, oracle, request_):
    request = request_ | {"count": True, "facets": ["room_type", "object"]}
    assert oracle.check(request, service.search(table, **request)) == 1
