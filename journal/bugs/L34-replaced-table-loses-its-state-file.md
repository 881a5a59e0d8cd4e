# L34: an index that was not recorded again died with its state file

**Found by** a model tester on Hive 2.3.9, beside the fix of [L26](L26-replace-ends-the-index.md). No release had it.

**How it showed.** A table was replaced, and later `state.json` was lost. Queries got "has no index", and kept snapshots were older than the next one.

**Cause.** Where indexers make no commits, only `index create` records the index again. Until then the state file alone vouched for it.

**Fix.** While the table has no record, each state is copied to `definitions.json`, which stands in for a state file that is missing. A drop removes that copy, in earlier releases too.

**Still open.** There may be no copy if the state file is lost before anything has been written for the replaced table. `it_also_does_if_nothing_was_written_since_the_replace` shows that.
A copy for every index would close it, but a missing state file is also how earlier releases left a dropped index, and the copy could be much older than the lost state. That was not tried so close to the release.

**Cost.** One more write for each new state, until the index is recorded again.

**Test.** `an_index_that_is_not_recorded_again_outlives_its_state_file`.
