import shutil

import pytest
from history.check import check
from history.rig import Rig


@pytest.fixture
def rig(request, tmp_path):
    """A rig to `launch`. Afterwards, all that its clients saw must keep every promise."""
    failed_before = request.session.testsfailed
    with Rig(tmp_path) as rig:
        yield rig
        rig.note_crashes()
    assert check(tmp_path).examples == {}
    if request.session.testsfailed == failed_before:
        shutil.rmtree(tmp_path)
