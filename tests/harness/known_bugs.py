"""The mark of the one statement at which a test shows an open bug."""

import re
from contextlib import contextmanager

import pytest


@contextmanager
def known_bug(name, symptom, when=True):
    """The block must fail, until the bug with this id in the known issues is fixed.

    The pattern `symptom` must be found in the error's `Type: message`. Any other error, and any
    error outside the block, fails the test as usual. `when` picks the cases that have the bug.
    """
    try:
        yield
    except Exception as error:
        if when and re.search(symptom, f"{type(error).__name__}: {error}"):
            pytest.xfail(name)
        raise
    if when:
        pytest.fail(f"known bug {name} did not show: if it is fixed, remove its mark")
