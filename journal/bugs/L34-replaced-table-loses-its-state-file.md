# L34: an index that was not recorded again died with its state file

**Found by** a model tester on Hive 2.3.9, beside the fix of [L26](L26-replace-ends-the-index.md). No release had it.

**How it showed.** A table was replaced, and later `state.json` was lost. Queries got "has no index", and kept snapshots were older than the next one.

**Cause.** Where indexers make no commits, only `index create` records the index again. Until then the state file alone vouched for it.

**The first fix** copied each state to a second file while the table had no record. There was no copy if nothing had been written since the replace.

**Fix.** The definition and the tags' notes are in [the registry](../registry.md#the-five-rules), so the loss of the state file costs at most a rebuild.

**Test.** `test_a_replace_and_another_loss_together_end_no_index`.
