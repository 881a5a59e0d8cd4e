# W176: an engine's tag changed its words with a new index (partly open)

**Found by** a model tester, at 3157ef9e.

**How it showed.** An engine's tag on the head matched 100 rows. After `index drop` and `index create` with `--stem`, the same query on that tag matched 300, with no warning. The same change by an alter gets the tag refused, as promised.

**Cause.** An index knew only its own definitions. W151 was fixed for kept names alone, whose marks show that they are older.

**Fix.** `create` and `bind` copy into the index's notes what each tag was searched with by the index whose place it takes (`commands/inheriting.rs`). The rule for an alter then applies unchanged: the tag is served if all those definitions answer alike, and refused otherwise.
Refusing every tag on an index's first snapshot would have been shorter. But it would refuse the tags of a table that never had an index, and miss the twins.

**Twins.** These are covered too: a tag on an older snapshot that a rollback makes the head, a chain of several new indexes, a clone that gets its own index, and an earlier index that `bind` brings back.

**Still open.** A `create` cannot find an earlier index that has left no trace. That is so where lakepin makes no commits and it had another `--index-location`. A model tester showed the same if 0.4.0 dropped it, or if bfd5146d dropped one with an `--index-location`.
Refusing every tag that is older than its index would close this, so it is no limit. `test_nor_if_the_earlier_index_has_left_no_trace` is expected to fail.

**Cost.** The registry and the table's record hold the earlier definitions that tags have had. A tag that was set between the drop and the create counts as served by the earlier index.

**Tests.** `test_an_engines_tag_does_not_take_the_words_of_a_new_index` in `tests/changes/test_reused_tags.py`, and two in `scenarios/retagging.rs`.
