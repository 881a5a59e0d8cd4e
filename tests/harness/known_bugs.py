"""The mark of a test that shows an open bug."""

import pytest

from .service import Refused


def known_bug(name):
    """The test must fail, until the bug with this id in the README's known issues is fixed."""
    verdicts = (AssertionError, TimeoutError, Refused, pytest.fail.Exception)
    return pytest.mark.xfail(reason=name, raises=verdicts, strict=True)
