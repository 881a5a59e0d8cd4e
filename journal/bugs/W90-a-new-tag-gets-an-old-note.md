# W90: an engine's tag gets the definition of a released one

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, in random histories on real processes. Release 0.4.0 gives the right answer.

**How it shows.** A user keeps the head as `paper`, releases it, turns stemming on, and tags the same head as `paper` with an engine. The new tag is searched without stemming, and counts one row for `towels` where the head counts two.
The same happens if only a clone of the catalog at another address has ever kept that name.

**Cause.** A note outlives its tag, so that a restore can bring both back. Only `keep` replaces it.

**Fix.** A release, or a planner that misses the tag, notes a metadata file that lacks it. If a table that descends from that file has the tag, it is a new one. A restored table does not descend from it, and keeps the note.

**Wrong guesses.** Two older tests showed that descent is not enough. The right backup descends from a wrong one that was restored first, so a tag that went with a restore is not noted as absent until the table records a later alter.
And the metadata log may have forgotten a restore, so beyond the log the table's record must lack the note too. [W97](W97-a-new-tag-gets-an-old-note-elsewhere.md) has the tables without a record, and the unbound addresses.

**Rejected.** Deleting the note would give a restored tag today's definition wherever the table has no record. Going by the state file alone takes a restore for a new tag if no planner wrote between the release and the restore.

**Tests.** `test_an_engines_tag_after_an_alter_has_the_new_definition` and `test_only_a_restore_brings_back_a_released_tags_definition`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
