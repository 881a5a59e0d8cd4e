import pytest
from harness import kept_on_failure
from history.check import check
from history.rig import Rig


@pytest.fixture
def rig(request, tmp_path):
    """A rig to `launch`. Afterwards, all that its clients saw must keep every promise."""
    with kept_on_failure(tmp_path, request.session):
        with Rig(tmp_path) as rig:
            yield rig
            rig.note_crashes()
        report = check(tmp_path)
        assert not report.examples, str(report)
