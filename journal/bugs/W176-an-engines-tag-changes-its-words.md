# W176: an engine's tag changed its words with a new index (partly open)

**Found by** a model tester, at 3157ef9e.

**How it showed.** An engine's tag on the head matched 100 rows. After `index drop` and `index create` with `--stem`, the same query on that tag matched 300, with no warning. The same change by an alter gets the tag refused, as promised.

**Cause.** An index knew only its own definitions. W151 was fixed for kept names alone, whose marks show that they are older.

**A first fix** copied what each tag had been searched with from the index that went before. That missed an index which has left no trace: one with another `--index-location` where lakepin makes no commits, or one that an earlier release had dropped.

**Fix.** Such an index writes nothing that `create` can find, so no table can be proved never to have had one. `create` therefore notes each tag that the table has without a definition (`commands/inheriting.rs`), and names those on the head.
Such a tag is refused until `keep` marks it. The copied definitions are gone. The notes are written only by `create` and `bind`, so the indexes of earlier releases serve their tags as before.

**Narrowed.** Refusing every such tag broke the plainest use, which is to index a tagged table for the first time. Seven of the project's own tests did that, and failed unchanged.
So a tag is served if the table takes our commits, no other index is known, and the metadata log shows no property of ours since the tag's snapshot was committed.

A state in that log with `write.metadata.delete-after-commit.enabled` counts like a property of ours, since an index makes no commits there by default (`test_nor_if_the_table_takes_commits_only_since_then`). [W222](W222-a-denied-index-passed-for-the-first.md) is about catalogs that deny them.

**Still open.** An earlier index in another `--index-location` whose commits were denied, or lacked a `risk-…` setting, on a table that takes them now. Neither a role's past rights nor a process's past settings are in the table.
So every read gives the same reply as for a table that never had an index. Only the refusal of every first index's tags would close it, which was tried and undone as above. That refusal is possible, so this is no limit.
The second case of `test_nor_if_the_catalog_has_denied_the_earlier_indexs_commits` is expected to fail.

**Twins.** These are covered too: a tag on an older snapshot that a rollback makes the head, a chain of several new indexes, a clone that gets its own index, and a tag that a known earlier index had noted and a restore brings back.
An index that `bind` brings back goes on serving only the tags that it had noted, and that no known successor has served.

Two indexes that serve one table at the same time, from two locations and without commits, each give a later tag their own definition. Neither changes its answer.

**Cost.** Any other tag that is older than its index needs one `keep`, which makes it endless. Where lakepin makes no commits, it needs a new name or `exact`. The registry and the table's record hold a short note for each such tag.

**Tests.** The last six of `tests/changes/test_reused_tags.py`, and two in `scenarios/retagging.rs`.
The first of those expected a tag to be served by a new index that answers alike, and now expects the refusal. The second now lets a planner see the tag before the drop.

A model tester showed that the rule for `write.metadata.delete-after-commit.enabled` is too narrow. An index goes on without commits once that is off, so a later tag still changed its words. That case has no test of its own.
