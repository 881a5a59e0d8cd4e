# L37: a replace undid an alter through another address

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** An `index alter` through another address of the catalog was lost without a warning, if the table was replaced before an indexer had seen it.

**Cause.** Such an alter has only the handover's mark, which the replace removes. The indexers' address then got the state from before the alter.

**Fix.** The handover also names the metadata file that had its mark, as an alter does. [L30](L30-replace-undoes-an-alter-or-a-drop.md) says what the log cannot vouch for.

**Test.** `an_alter_through_another_address_outlives_a_replace`.
