# L4: commits to a copy deleted the original's current metadata file

**Found by** four model testers.

**How it showed.** A table with `write.metadata.delete-after-commit.enabled` was registered under a second name, or its catalog was cloned. After `doctor` or `index create` on the copy,
no engine could load the original. On REST the server did the deleting.

**Cause.** The copy's metadata log names the original's files. Each commit of ours pushed one off that log, and it was deleted.

**Fix.** Nothing in a table tells a copy of an unindexed one from an original.

- Where lakepin writes the metadata, it neither cuts the log nor deletes. The writers' next commit does both, for our files too.
- On REST, `index create` loads the catalog's other tables, and refuses if one points at a file in this table's log. It also refuses a known copy, as do `index drop` and `keep --release`.
- On REST, an original in another catalog that nobody writes to points at the file of the newest snapshot or at a later one. lakepin refuses a commit that would push any of those off the log.
  Indexers use only half of that room, so that `keep` and `index drop` still work on an idle table. The room is counted by position, since the server's clock may be behind the writer's.
- `doctor` makes no trial commit to a known copy, or to any table with the property.

A model tester broke the third rule in three ways: by a write to the copy, by commands that overlap, and by our entries filling the log for the copy's writer. The second rule ends the first two within one catalog.

**An attempt that failed.** For the third way, our first commit to a table that may be a copy emptied the log, so that no commit could push an inherited file off. Another model tester showed that this was worse than the bug.
PyIceberg deletes every file that is in the log it last saw and not in the new one. So a writer that held its table across our commit deleted all of them at once, on originals too. A move also lost the history
that `at_least` and `as_of` need. It was undone. Any cut of the log does the same, and a commit that leaves its base out of the log only makes that one file safe, at the cost of a hole in the history.

**Still open on every catalog.** Each commit of ours takes a place in the log, so a copy's own writer deletes the original's file sooner. Only making no commit avoids that, and a clone looks like any other table.

**Still open in a clone of a REST catalog,** if an engine writes to it or commands overlap. No fix keeps the promises. Take a clone that has had one write, and an ordinary table whose log is full. The server shows both alike,
the bucket holds the same files, and the only thing that differs is a pointer in a catalog that we cannot see. In both, any commit makes the server delete the log's oldest file, and REST has no update for the log. That leaves:

- Changing the user's properties. A commit can raise `previous-versions-max`, or three can cut the log while the deletion is off. lakepin promises to change only its own, REST cannot assert a property, and a command
  that is killed between those commits would leave the deletion off for good.
- Making no commit until the writers have replaced the whole log. Every REST table with the property would then have no tags and no `keep`, for 100 commits of its writers. Expiry would take the files of running queries,
  and of snapshots that a user wanted to keep. That harms every such original to spare a clone whose own engine deletes the same file within those 100 commits.

**Earlier kept tags on an idle REST table.** The commit that gives them their endless age was held back once half of the room was used. It may now use all of it, as a command may, since it pushes off no file that an original can point at.
With the default log, that covers a table that 0.3.0 has tended for up to 50 idle days. Beyond that no safe commit exists. The log's oldest file is then one at which an idle original would point, if the clone was made just there,
and such a clone shows the same table and bucket as an idle original does. Any commit deletes that file. The tags are at risk only if the table also gets `history.expire.max-ref-age-ms` before its next write.

**Cost.** All of it falls on tables with the property. On SQL, Glue and Hive, an idle table's log grows by two entries a day.
On REST, `index create` loads every table, and fails while one cannot be loaded. The guard of an idle table is no longer renewed after about 25 days, with
`previous-versions-max` under 10 there may be no room for tags, and each commit costs one more load.

**Tests.** All that name a copy or a clone in `tests/catalogs/test_metadata_files.py`. Those that are marked for L4 show what is open.
`test_no_command_on_a_copy_takes_the_originals_file` now takes the original out of the catalog, as in a clone, since `index create` would otherwise refuse.
`test_a_writer_that_has_not_seen_our_commits_deletes_no_file_for_them` shows what the attempt broke.
`test_kept_tags_of_an_idle_rest_table_get_their_age` is in `tests/formats/test_kept_snapshots.py`. Its marked case has no room in the log.
