"""A short run keeps every promise, and a doctored record of it does not."""

import copy
import json
from types import SimpleNamespace

import pytest

from audit import local
from audit.judge import Judge, summarise

pytestmark = pytest.mark.own_cores(4)


@pytest.fixture(scope="module")
def judge(module_folder):
    local.run(module_folder, SimpleNamespace(rows=4000, seconds=12, rate=40, seed=1))
    return Judge(module_folder)


@pytest.fixture(scope="module")
def queries(module_folder, judge):
    return [json.loads(line) for line in (module_folder / "queries.jsonl").open()]


def test_a_short_run_keeps_every_promise(judge, queries):
    assert summarise((query["kind"], judge.query(query)) for query in queries)["violations"] == {}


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
