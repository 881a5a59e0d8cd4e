# W103: the recorded request of a mined set followed its branch

**Found by** a model tester.

**How it showed.** A set was mined with a `ref`, which then moved. `Mined.query`, the property `mined.request` and the request in the command's file all mined the new snapshot, without a word.

**Cause.** They were recorded as an export's query is, which keeps a `ref`. But only the repeat of an export checks where that has gone.

**Fix.** They name the snapshot by its id. The price is part of B89: an id does not keep the index's definition, as a kept name does.

**Test.** `test_a_set_from_a_branch_is_mined_again_on_its_snapshot`.
