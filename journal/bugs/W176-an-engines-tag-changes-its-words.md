# W176: an engine's tag changed its words with a new index

**Found by** a model tester, at 3157ef9e.

**How it showed.** An engine's tag on the head matched 100 rows. After `index drop` and `index create` with `--stem`, the same query on that tag matched 300, with no warning.

**Cause.** An index served an engine's tag with a definition that it inferred, and could not know of every index before it.

**Fixes that failed.** The first copied the notes of the index before, and missed one that had left no trace. The second refused every tag that was older than the index, and was undone for what it cost a first index.
The third served such a tag if the metadata log showed no sign of another index. An index in another `--index-location` whose commits were denied leaves none.

**Fix.** [A tag is searched only once it is kept](../kept-names.md), and a new index has no notes. The search of the metadata log and its trial commit are gone.

**Twins.** A copy that is renamed into its original's place, a `_lakepin` folder that is restored to before an alter, and an index that `bind` brings back. One of 0.5.0 that comes back before its upgrade refuses the tags that it had not noted.

**Tests.** `tests/changes/test_engine_tags.py`, two in `scenarios/retagging.rs`, and the last of `tests/formats/test_format_6.py`.
