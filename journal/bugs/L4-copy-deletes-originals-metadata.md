# L4: commits to a copy deleted the original's current metadata file

**Found by** four model testers.

**How it showed.** A table with `write.metadata.delete-after-commit.enabled` was registered under a second name, or its catalog was cloned. After `doctor` or `index create` on the copy,
no engine could load the original. On REST the server did the deleting.

**Cause.** The copy's metadata log names the original's files. Each commit of ours pushed one off that log, and it was deleted.

**Fix.** Nothing tells a copy of an unindexed table from an original, so neither rule asks which it is.

- Where lakepin writes the metadata, it neither cuts the log nor deletes. The writers' next commit does both, for our files too.
- On REST, an original that nobody writes to points at the file of the newest snapshot or at a later one. lakepin refuses a commit that would push any of those off the log.
  Indexers use only half of that room, so that `keep` and `index drop` still work on an idle table.
- On REST, `index create` and `index drop` refuse a known copy until the deletion is turned off there.
- `doctor` makes no trial commit to a known copy, or wherever a commit makes the server delete a file.

Turning the property off in our own commit was rejected, since it is the user's, and the commit that turns it on again deletes the same files. Looking for a table with the same UUID finds no clone.

**Still open.** A model tester broke the fix in three ways, each on a copy of an unindexed table. A write to the copy moves its newest snapshot past the original's file, and our commits then push that off on REST.
On any catalog our entries fill the log, so the copy's writer deletes the file sooner than it would alone. And commands that overlap all find room, since REST can assert no metadata file.
The only complete rule is to make no commit once the log is full. That is every table that has been in use for a while, and they would have no tags and no `keep`. The test that is marked for L4 shows the first way.
Files from before the original's newest snapshot can go too. The rule also holds back the commit that gives earlier kept tags their endless age, on an idle table whose log is full.

**Cost.** An idle table's log grows by two entries a day on SQL, Glue and Hive. On REST with that property, the guard of an idle table is no longer renewed after about 25 days, and with
`previous-versions-max` under 10 there may be no room for tags. Each commit there costs one more load.

**Tests.** `test_no_command_on_a_copy_takes_the_originals_file` and `test_a_writer_deletes_our_files_with_its_own` in `tests/catalogs/test_metadata_files.py`.
`our_commits_keep_unknown_fields_and_follow_the_tables_settings` asserted the deletion, and now asserts that the files and the log are whole.
