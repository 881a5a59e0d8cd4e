# W69: a replaced table took the index of a dropped copy

**Found by** a model tester, in the fix of [L26](L26-replace-ends-the-index.md). No release had it.

**How it showed.** A copy got an index of its own, and was dropped from the catalog. After a replace, the original answered by the copy's definition.

**Cause.** Copies share the marker. Its newest folder won, and the table passed for the renamed copy.

**Fix.** An index of the table's own name comes first. One of another name counts only if its state rests on a commit that the table logs.

**Cost.** A table that is renamed and replaced while no planner runs finds its index only while its metadata log reaches the planner's last look.

The fix of W71 has since replaced this rule.

**Test.** `a_replaced_table_does_not_take_the_index_of_a_copy_that_is_gone`.
