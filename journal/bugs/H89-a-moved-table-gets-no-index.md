# H89: a table in another folder got no index, or no indexer

**Found by** a model tester, at bfd5146d.

| How it showed | Cause | Fix |
|---|---|---|
| A table whose paths were rewritten under its own name could get no index | `create` took the index of the old folder for its own | That index loses the name |
| No indexer found a table that was replaced under another parent folder | Indexers looked for a registry only beside the present location | When they load a table without a stamp, they also look beside its earlier locations |

**Cost.** One more read for each earlier parent folder, whenever such a table is loaded.

**Tests.** The last two in `tests/changes/test_index_locations.py`.

**What is not fixed.** A copy is registered, the table is dropped at once, and 15 s later it is registered again. The copy has the index by then, and keeps it until `index bind`.
Take a second run, in which the table is renamed to the copy's name, and a copy is later registered under the old one. Unless an indexer happens to look between the first two steps, every read gets the same reply in both.
The index must follow the rename in the second run, so it does in the first. A longer wait only moves the 15 s. `docs/indexes.md` names the case.

## The check of that proof

A model that did not write it refuted it for SQL catalogs. A rename keeps the row's `previous_metadata_location`, whereas a table that was just registered has none.

**Fix.** There a table under a new name whose row has none, although its metadata has a log, only borrows the index. It is served and indexed, and the original gets the index back when it returns. Its first commit makes it the renamed table.

**Cost.** A table that is moved by registering and dropping has no pins before its next commit, and its indexers make one more statement at each look until then.

At first commands took such a table for a borrower too, and a model tester showed that a repeated `index create` then replaced its index. Now only the indexers do.

**Test.** `test_a_registered_copy_takes_the_index_only_once_it_is_written_to`.

The proof stands for REST, whose replies do not say how a table got its name, and for a copy that has had a commit. Glue and Hive have a like parameter, which is not used, since it was not checked that every client keeps it in a rename.
Waiting for a commit after every rename would only move the fault to the second run, where the copy would get the index. The fault is itself a refusal that names `bind`, so no refusal can improve on it.
