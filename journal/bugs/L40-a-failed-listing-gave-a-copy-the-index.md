# L40: a failed listing gave a copy its original's index

**Found by** a model tester, in the fix of L39, which had widened it to copies that were moved.

**How it showed.** `db.Frames` was a copy of `db.frames`, on a catalog that tells them apart. While the listing of `db` failed, `index alter` on the copy took the original's index.

**Cause.** Two spellings counted as one table unless the catalog listed both, and a listing leaves out a namespace that fails.

**Fix.** If no spelling of the name is listed, the question is open, and the command is refused with that reason.

**Cost.** Where a namespace may not be listed, a table must be spelled as it was for `index create`.

**Test.** `test_two_spellings_are_not_taken_for_one_while_neither_is_listed` in `tests/catalogs/test_spellings.py`.

**Still open** if the names differ in their namespaces, as another model tester showed. The copy's is then listed, and one listed name counts as proof. The command should refuse whenever the missing name's own namespace failed to list,
which `list_tables` does not tell. There was no time for that. `test_a_copy_in_a_namespace_of_like_name_takes_no_index` is expected to fail. The fix also caused [H57](H57-another-spelling-without-a-listing.md).
