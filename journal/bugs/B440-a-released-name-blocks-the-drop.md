# B440: a released name still blocks `index drop` (open)

**Found by** a model that followed the manual, at a1f476e9.

**How it shows.** On a table without commits, an engine's tag is kept and then released. `index drop` still refuses, calls the tag a kept snapshot, and advises to release it.

**Cause.** Without commits, a release leaves the tag. `require_none_kept` counts each tag that resolves to `UnknownDefinition`, which now means every tag that is not kept. By the code, a tag that was never kept blocks the drop too.

**A likely fix** is to leave those out. If a drop should still warn that they can never be kept afterwards, the refusal must say that instead.

**Test.** `test_a_released_name_does_not_block_the_drop` in `tests/changes/test_engine_tags.py`, which is expected to fail.
