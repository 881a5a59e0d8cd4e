"""A short run keeps every promise, and the checker catches each error planted in its record."""

import pytest
from history.record import read

from promises.checker.promises import Promise
from promises.checker.verdict import judge
from promises.plants import PLANTS, is_caught, specimens_in
from promises.recorder.asking import SHARES
from promises.recorder.run import Settings, record


@pytest.fixture(scope="module", params=[False, True], ids=["no commits", "commits"])
def folder(module_folder, request):
    folder = module_folder / f"commits-{request.param}"
    record(folder, Settings(commits=request.param))
    return folder


@pytest.fixture(scope="module")
def parts(folder):
    return list(read(folder / "events.zst")), specimens_in(folder)


@pytest.mark.engines
@pytest.mark.own_cores(8)
def test_a_short_run_keeps_every_promise(folder):
    verdict = judge(folder, processes=3)
    assert [(it.promise, it.detail) for it in verdict.breaches] == []
    assert all(
        verdict.tally.counts[f"answers of kind {kind}"] for kind in SHARES.keys() - {"altered"}
    )


@pytest.mark.engines
@pytest.mark.parametrize("error", PLANTS)
@pytest.mark.own_cores(8)
def test_a_planted_error_is_caught(folder, parts, error):
    assert is_caught(error, folder, *parts)


def test_an_error_is_planted_for_every_promise():
    assert {it.promise for it in PLANTS.values()} == set(Promise)
