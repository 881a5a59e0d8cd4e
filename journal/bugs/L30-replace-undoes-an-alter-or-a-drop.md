# L30: a replace undid an alter or a drop

**Found by** the author of the fix of [L26](L26-replace-ends-the-index.md).

**How it showed.** A confirmed alter was discarded if a replace came before any planner had seen it.

**Cause.** The replace removes the alter's mark, so the table looked like a clone's.

**The first fix** named the metadata file that had the mark, and gave the alter to a table that logs this file. But a replace that began earlier erases that commit from the log too, and the log forgets it after 100 commits.
The alter was then discarded, and a drop counted only at its own address.

**Fix.** An alter and a drop are entries in [the registry](../registry.md#the-five-rules), which no replace can reach. A record with a lower revision, and the stamp of a dropped index, count for nothing.

**Tests.** In `tests/changes/test_engine_resets.py`: `test_an_alter_that_no_indexer_has_seen_outlives_a_replace` and the three after it.
