# L40: a failed listing gave a copy its original's index

**Found by** a model tester, in the fix of L39, which had widened it to copies that were moved.

**How it showed.** `db.Frames` was a copy of `db.frames`, on a catalog that tells them apart. While the listing of `db` failed, `index alter` on the copy took the original's index.

**Cause.** Two spellings counted as one table unless the catalog listed both, and a listing leaves out a namespace that fails.

**The first fix** refused the command if no spelling was listed. It failed where the names differed in their namespaces, since the copy's was then listed, and it caused [H57](H57-another-spelling-without-a-listing.md).

**Fix.** No rule of [the registry](../registry.md#the-five-rules) takes a missing name in a listing for proof. While the bound name loads, no other spelling may alter or drop.

**Tests.** `test_a_copy_in_a_namespace_of_like_name_takes_no_index` and `test_two_spellings_are_not_taken_for_one_while_neither_is_listed` in `tests/catalogs`.
