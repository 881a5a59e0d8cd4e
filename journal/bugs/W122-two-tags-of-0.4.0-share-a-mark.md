# W122: a restored tag of release 0.4.0 gets the definition of a later one

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** Release 0.4.0 keeps the head, and the catalog is backed up. It releases the name, alters the index and keeps the name again. After the upgrade and a restore of the backup, the tag has the newer definition. Release 0.4.0 does the same.
No second `keep` is needed if the first came before the table recorded any version of the index. Release 0.4.0 gets that case right.

**Cause.** Both tags have the mark 0, and a mark decides alone. The restored table's properties name the old definition, but are not read. In the second case they are, but by reading `of_its_time` finds no takeover in a record without a version.

**Fix.** The mark 0 does not decide where a restored record of an earlier format, or another note, gives the name another definition. The tag is then traced like an engine's. A record without a version gives its first definition.

**Test.** `test_a_restore_brings_back_a_definition_that_the_previous_release_kept`, in `tests/formats/side_by_side.py`.
