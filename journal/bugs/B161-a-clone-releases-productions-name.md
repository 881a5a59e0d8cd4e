# B161: a release on a clone forgets production's name

**Found by** a model tester, at 3157ef9e.

**How it showed.** A clone at another address listed a name that production had kept later as lost. After `keep --release` there, which `doctor` advises, production's tag was removed, and nothing reported that.

**Cause.** `release` calls `owe(None)` even at an address that is not bound.

**Fix.** It is open, and no fix has been tried.

**Test.** `test_a_release_on_a_clone_leaves_productions_name_watched` in `tests/changes/test_open_bindings.py` is expected to fail.
