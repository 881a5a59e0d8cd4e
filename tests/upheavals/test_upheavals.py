"""No answer is wrong, and no confirmed commit, alter or kept snapshot is lost."""

import os
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from statistics import mean

import pytest
from engines import Session
from harness import Lake, Refused, frames
from harness.job import behind_rest
from harness.outside import postgres
from harness.rest import RestCatalog

from upheavals.check import Checker
from upheavals.run import METRICS, NAME, Run, metric_of

# A round has each upheaval once.
ROUNDS = int(os.environ.get("LAKEPIN_TEST_UPHEAVALS", 1))
SEED = os.environ.get("LAKEPIN_TEST_SEED", "1")


@pytest.mark.parametrize("catalog", ["postgres", "rest"])
def test_the_main_job_goes_on_through_upheavals(tmp_path, catalog, report_figure):
    with (
        postgres() as uri,
        Lake(tmp_path, catalog_uri=uri, commits=True) as lake,
        ExitStack() as servers,
    ):
        lake.create_table(NAME, frames(0, 0))
        if catalog == "rest":
            servers.enter_context(behind_rest(lake))
        run = Run(lake, f"{SEED} {catalog}")
        with run.service:
            run.go(ROUNDS)
        checker = Checker(run)
        for exchange in run.exchanges:
            checker.check(exchange)
        assert mean(checker.recalls) >= 0.95
        answered = [it for it in run.exchanges if not isinstance(it.answer, Refused)]
        check_that_planted_bugs_are_caught(checker, answered)
        outcomes = Counter(getattr(it.answer, "code", "right") for it in run.exchanges)
        report_figure(
            f"upheavals on {catalog}: {len(run.ledger.parent_of)} commits, "
            f"{run.kills} indexers killed, answers {dict(outcomes.most_common())}"
        )
        check_that_sail_finds_every_commit(run)


def check_that_planted_bugs_are_caught(checker, answered):
    with_hits = [it for it in answered if it.answer["hits"]]
    heads = [it for it in with_hits if "snapshot" not in it.request]
    kept = [it for it in with_hits if "ref" in it.request.get("snapshot", {})]
    for exchange in (heads[-1], kept[-1]):
        answer = exchange.answer
        bugs = [{"hits": answer["hits"][1:]}]
        bugs += [{"snapshot": {"id": next(iter(checker.run.ledger.parent_of))}}]
        bugs += [{"reading": {"vector": [{"by": it}]}} for it in METRICS if it != metric_of(answer)]
        for bug in bugs:
            with pytest.raises(AssertionError):
                checker.check(replace(exchange, answer=answer | bug))


def check_that_sail_finds_every_commit(run):
    """The commits that a replace has superseded are in the snapshot that was kept just before."""
    lake, name = run.lake, run.table.name
    snapshots = {f"{name} VERSION AS OF '{tag}'": it.snapshot for tag, it in run.kept.items()}
    with RestCatalog(lake.catalog).serving() as lake.catalog_uri:
        lake.environment["AWS_ALLOW_HTTP"] = "true"
        sail = Session(lake, "sail")
        for source, snapshot in (snapshots | {name: run.table.heads.last}).items():
            found = [frame for (frame,) in sail.sql(f"SELECT frame_id FROM {source}")]
            assert sorted(found) == sorted(run.ledger.rows_of(snapshot)["frame_id"].to_pylist())
