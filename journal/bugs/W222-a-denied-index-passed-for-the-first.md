# W222: where commits are denied, a new index passed for the first

**Found by** a model tester, at f4522167.

**How it showed.** On a catalog that denies all commits, an index was dropped and another created with `--stem` in another `--index-location`. An engine's tag then gave 300 rows, where it had given 100.

**Cause.** The rule of [W176](W176-an-engines-tag-changes-its-words.md) serves older tags only if the table takes our commits. It asked whether lakepin would commit, and not whether the catalog lets it.

**Fix.** Before they spare any tag, `create` and `bind` make a trial commit that sets a property and removes it. The stamp's own denial would come too late, since an index serves once it is registered and the command may be killed.

**Cost.** The first index of a table with tags takes one more commit.

**Test.** The first case of `test_nor_if_the_catalog_has_denied_the_earlier_indexs_commits` fails on the code before.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
