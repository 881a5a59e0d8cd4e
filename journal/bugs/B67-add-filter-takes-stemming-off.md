# B67: `--add-filter` with `--stem` took the stemming off other columns

**Found by** a model tester of upgrades.

**How it showed.** `index alter --add-filter n --stem site` took the stemming off `notes`, and printed so.

**Cause.** Only `--add-text` made `--stem` and `--plain` leave the other columns, although the docs said so of all three flags that add.

**Fix.** All three do.

**Twins.** `--metric` names no column. Without `--add-vector` it can only mean the existing ones, so it still applies to them, and the docs now say when it does not.

**Cost.** None.

**Test.** `test_adding_any_column_leaves_the_words_of_the_others` in `tests/changes/test_definitions.py`.
