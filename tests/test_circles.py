"""The lint finds a circle of imports at any depth."""

import subprocess
import sys

import pytest
from harness.processes import REPOSITORY


@pytest.mark.parametrize("parent", ["outer/inner.rs", "outer/inner/mod.rs"])
@pytest.mark.parametrize("way_back", ["", "use super::a::A;", "use crate::outer::inner::A;"])
def test_a_circle_within_a_folder_is_found(tmp_path, parent, way_back):
    (source := tmp_path / "one" / "src").joinpath("outer", "inner").mkdir(parents=True)
    files = {
        "lib.rs": "mod outer;",
        "outer/mod.rs": "mod inner;",
        parent: "mod a; mod b; pub use a::A;",
        "outer/inner/a.rs": "use super::b::B;",
        "outer/inner/b.rs": way_back,
    }
    for name, text in files.items():
        (source / name).write_text(text)
    command = [sys.executable, REPOSITORY / "scripts" / "circles.py", tmp_path]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == bool(way_back)
    assert ("one/src/outer/inner" in done.stdout) == bool(way_back)
