# B55: a column that had swapped names left the index

**Found by** a model tester, in a recorded history on PostgreSQL.

**How it showed.** An indexed column was dropped and added again, swapped names with another, and was dropped and added once more. Filters by it then got 400 for good.

**Cause.** A column that has had a name beside the dropped one is no heir. That was asked of each field of the line alone, so the other column passed for the heir of the first, which was gone before the swap.

**Fix.** That of [W56](W56-rename-changes-a-kept-tag.md), in which only the line's last column gets an heir.

**Test.** `a_column_that_was_added_again_and_has_swapped_its_name_is_followed` in `crates/version/src/stored/definition/follow/tests.rs`.
