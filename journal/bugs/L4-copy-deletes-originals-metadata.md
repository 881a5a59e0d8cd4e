# L4: commits to a copy deleted the original's current metadata file

**Part of the code that this entry describes has been deleted.** lakepin now commits [only by consent](../commits-by-consent.md).

**Found by** four model testers.

**How it showed.** A table with `write.metadata.delete-after-commit.enabled` was registered under a second name, or its catalog was cloned. After `doctor` or `index create` on the copy,
no engine could load the original. On REST the server did the deleting.

**Cause.** The copy's metadata log names the original's files. Each commit of ours pushed one off that log, and it was deleted.

**Fix.** Nothing in a table tells a clone from an original, and any commit takes a place in the log. So lakepin makes no commit to a table with that property until `index create` or `index bind` is given `--allow-commits`.
The consent holds only for the bound name and addresses, so no copy inherits it. A clone [at the same address](L11-clone-harms-the-index.md) does.

**The first fix** tried to do without consent.

- Where lakepin writes the metadata, it neither cuts the log nor deletes. The writers' next commit does both, for our files too.
- On REST, `index create` loads the catalog's other tables, and refuses if one points at a file in this table's log. It also refuses a known copy, as do `index drop` and `keep --release`.
- On REST, an original in another catalog that nobody writes to points at the file of the newest snapshot or at a later one. lakepin refuses a commit that would push any of those off the log.
  Indexers use only half of that room, so that `keep` and `index drop` still work on an idle table. The room is counted by position, since the server's clock may be behind the writer's.
- `doctor` makes no trial commit to a known copy, or to any table with the property.

A model tester broke the third rule in three ways: by a write to the copy, by commands that overlap, and by our entries filling the log for the copy's writer. The second rule ends the first two within one catalog.

**An attempt that failed.** For the third way, our first commit to a table that may be a copy emptied the log, so that no commit could push an inherited file off. Another model tester showed that this was worse than the bug.
PyIceberg deletes every file that is in the log it last saw and not in the new one. So a writer that held its table across our commit deleted all of them at once, on originals too. A move also lost the history
that `at_least` and `as_of` need. It was undone. Any cut of the log does the same, and a commit that leaves its base out of the log only makes that one file safe, at the cost of a hole in the history.

**What the first fix left open on every catalog.** Each commit of ours takes a place in the log, so a copy's own writer deletes the original's file sooner. Only making no commit avoids that, and a clone looks like any other table.

**In a clone of a REST catalog** it also failed if an engine wrote to the clone or commands overlapped. Take a clone that has had one write, and an ordinary table whose log is full. The server shows both alike,
the bucket holds the same files, and the only thing that differs is a pointer in a catalog that we cannot see. In both, any commit makes the server delete the log's oldest file, and REST has no update for the log. That leaves:

- Changing the user's properties. A commit can raise `previous-versions-max`, or three can cut the log while the deletion is off. lakepin promises to change only its own, REST cannot assert a property, and a command
  that is killed between those commits would leave the deletion off for good.
- Making no commit until the writers have replaced the whole log. Every REST table with the property would then have no tags and no `keep`, for 100 commits of its writers. Expiry would take the files of running queries,
  and of snapshots that a user wanted to keep. That harms every such original to spare a clone whose own engine deletes the same file within those 100 commits.

**Cost.** Without the consent, such a table has no pins and no `keep`, and tags that 0.3.0 kept do not get their endless age. Migrated indexes need the consent too.

**Tests.** All that name a copy, a clone or the consent in `tests/catalogs/test_metadata_files.py`.
`test_a_writer_that_has_not_seen_our_commits_deletes_no_file_for_them` shows what the failed attempt broke.

## A clone at the same address

**Found by** a model tester, at bfd5146d.

**How it showed.** The clone inherited `--allow-commits`. Two commands there, even refused ones, had a REST server delete the original's current metadata file.

**Cause.** The consent was stored, and all that is stored looks the same from a clone at the same address.

**Fix.** Where the server deletes, which is on REST, a process also needs the setting `risk-clones`. `Catalog::commit` refuses without it, so that covers indexers, proofs and trials too.
On other catalogs no commit of ours deletes anything. It still takes a place in the log, so a clone's own writer can reach the original's file sooner.

**Cost.** One more setting for such tables on REST. Whoever gives it to a clone's processes has the old risk.

**Test.** `test_no_process_on_a_clone_at_the_same_address_takes_the_originals_file`. The other tests of that file give the setting, so that they still try the table's consent.
