# W55: a column that was once added again took a dropped one's metric and words

**Found by** a model that tested the fix of [W51](W51-rename-takes-dropped-options.md).

**How it showed.** `e2` was indexed by L2 beside `e` by cosine, and had once been dropped and added again. The table dropped `e` and renamed `e2` to `e`, which was then searched by cosine without a word.
The same steps in the other order did it too.

**Cause.** W51's fix knew a column's own options by its declared field id, which a column that was added again does not have.

**Fix.** It shares its fix with [W56](W56-rename-changes-a-kept-tag.md). Each line of columns records the schema in which a column joined it, and a column on several lines has the options of the one that it joined first.
A first attempt kept a separate map from each column to its owner. It needed a second way of following columns, and left W56.

**Test.** `no_change_of_the_schema_changes_a_metric_or_the_columns_of_a_kept_snapshot` in `crates/version/src/stored/definition/follow/tests.rs`, over 2,000 seeded histories.
