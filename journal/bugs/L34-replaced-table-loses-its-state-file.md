# L34: an index that is not recorded again dies with its state file

**Found by** a model tester on Hive 2.3.9, beside the fix of [L26](L26-replace-ends-the-index.md). **It is open.**

**How it shows.** A table is replaced, and later `state.json` is lost. Queries get "has no index", and kept snapshots are older than the next one.

**Cause.** Where indexers make no commits, only `index create` records the index again. Until then the state file alone vouches for it.

**Not tried,** for lack of time: `keep` and `index alter` could record the index, or `definitions.json` could stand in. A missing state file is also how earlier releases dropped an index.

**Test.** `an_index_that_is_not_recorded_again_outlives_its_state_file`, which is expected to fail.
