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

**What remains.** On REST, `index create` on a copy that cannot be known as one can still make the server delete files from before the original's newest snapshot. No row and no current file is among them.

**Cost.** An idle table's log grows by two entries a day on SQL, Glue and Hive. On REST with that property, the guard of an idle table is no longer renewed after about 25 days, and with
`previous-versions-max` under 10 there may be no room for tags. Each commit there costs one more load.

**Tests.** `test_no_command_on_a_copy_takes_the_originals_file` and `test_a_writer_deletes_our_files_with_its_own` in `tests/catalogs/test_metadata_files.py`.
`our_commits_keep_unknown_fields_and_follow_the_tables_settings` asserted the deletion, and now asserts that the files and the log are whole.
