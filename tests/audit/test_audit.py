"""A short run keeps every promise, and a doctored record of it does not."""

import copy
import json
from types import SimpleNamespace

import pytest

from audit import local
from audit.judge import Judge, summarise
from audit.table import TAG

pytestmark = pytest.mark.own_cores(4)


@pytest.fixture(scope="module", params=[False, True], ids=["no commits", "commits"])
def folder(module_folder, request):
    folder = module_folder / f"commits-{request.param}"
    settings = SimpleNamespace(rows=4000, seconds=12, rate=40, seed=1, commits=request.param)
    local.run(folder, settings)
    return folder


@pytest.fixture(scope="module")
def judge(folder):
    return Judge(folder)


@pytest.fixture(scope="module")
def queries(folder):
    return [json.loads(line) for line in (folder / "queries.jsonl").open()]


def test_a_short_run_keeps_every_promise(judge, queries):
    assert summarise((query["kind"], judge.query(query)) for query in queries)["violations"] == {}


def test_a_kept_tag_may_not_be_refused(judge, queries):
    exchanges = (query["exchanges"][-1] for query in reversed(queries))
    last = next(it for it in exchanges if it["request"].get("snapshot") == {"ref": TAG})
    refusal = last | {"status": 404, "answer": {"error": {"code": "not_found"}}}
    assert judge.query({"kind": "plain", "exchanges": [refusal]})[1] == "an untrue not_found"


def test_a_record_of_mostly_refusals_fails(judge, queries):
    exchange = queries[0]["exchanges"][-1]
    refusal = exchange | {"status": 429, "answer": {"error": {"code": "overloaded"}}}

    def violations(*exchanges):
        verdicts = (judge.query({"kind": "plain", "exchanges": [it]}) for it in exchanges)
        return summarise(("plain", it) for it in verdicts)["violations"]

    assert violations(exchange, refusal) == {}
    assert violations(exchange, refusal, refusal) == {"too few answers to judge": ["1 of 3"]}
    assert violations() == {"too few answers to judge": ["0 of 0"]}


DOCTORINGS = {
    "1: a wrong field": lambda _, answer: answer["hits"][0]["row"].update(stamp=-1),
    "1: a wrong score": lambda _, answer: answer["hits"][0].update(score=1e-3),
    "2: stale, or not the snapshot asked for": lambda ask, _: ask.update(snapshot={"exact": "1"}),
    "3: a hit does not match": lambda ask, _: ask.update(filter="frame_id < 0"),
    "3: a wrong count": lambda _, answer: answer.update(count=answer["count"] + 1),
    "3: hits out of order": lambda _, answer: answer["hits"].reverse(),
    "3: a better row is missing": lambda ask, answer: (ask.update(limit=9), answer["hits"].pop(0)),
    "5: too few hits": lambda _, answer: answer["hits"].pop(),
    "5: partial, unasked": lambda _, answer: answer.update(skipped=[{"segment": "0"}]),
}


@pytest.mark.parametrize("violation", DOCTORINGS)
def test_a_doctored_record_is_caught(judge, queries, violation):
    exchange = copy.deepcopy(queries[0]["exchanges"][-1])
    query = {"kind": "settled", "exchanges": [exchange]}
    assert judge.query(query)[1] is None
    DOCTORINGS[violation](exchange["request"], exchange["answer"])
    assert judge.query(query)[1] == violation
