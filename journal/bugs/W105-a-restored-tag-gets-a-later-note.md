# W105: a restored tag gets the definition of a later one

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** A user keeps the head as `paper`, and the catalog is backed up. The name is released, the index is altered, and the same head is kept as `paper` again. After a restore of the backup, the tag is searched with the new definition. That breaks invariant 3 of [versions](../../docs/architecture.md#invariants).

**Cause.** At a bound address, `put_note` replaces the only note of that name and snapshot. The restored table's record has the old note, but counts only if it is newer than the registry or the tag has no note.

**Fix.** A tag of `keep` bears a mark that names its definition, and no note replaces another. See [definitions](../definitions.md).

**Tests.** `test_a_restore_brings_back_the_definition_of_a_name_that_was_kept_again`.
