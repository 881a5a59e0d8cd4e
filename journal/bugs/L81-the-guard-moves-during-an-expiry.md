# L81: the guard moves during an expiry, which then deletes live files (partly open)

**Found by** a model tester, at 4bd9173f, with Trino 434 on Iceberg's REST catalog.

**How it showed.** A commit of a healthy indexer came a second late. The table lost 75 of 150 rows, on four tables in six.

**Cause.** The guard moved to a snapshot that was no longer the head, and that a running expiry had chosen. A REST server removes such a snapshot with its new tags. That left `main` alone, and [L80](L80-expiry-deletes-live-files-after-our-last-tag.md) followed.
On the other catalogs, Java's expiry loses its swap and looks at the refs again.

**A first fix** asserted that the guard's snapshot was still the head, and otherwise left the old one pinned for the hold. A slower expiry outlasted that pin. A model tester also lost rows through `index create` and `doctor`, and `index drop` and `keep --release` still removed the last tag during an expiry.

**Fix.** An expiry's load leaves no trace, so nothing now depends on how long ago it was.

- On REST, one endless tag always stays on a snapshot that has had a ref ever since it was made, so that no expiry can have chosen it. The guard is that tag if its commit asserts a head that `main` did not go back to, and that was not staged.
  Any other move leaves an *anchor* on the last such snapshot, until one of that kind lands. `commit_guarded` does this for planners and commands alike.
- `index drop` and `keep --release` always leave a guard of no index. Only `index drop --remove-guard` removes it, by which the operator says that no expiry runs. That refuses while there is a gap, also one that a rollback hides.
  It then moves the guard with no anchor. At first it left one, which a model tester found to stay for ever on a table of staged snapshots.
- `doctor` sets and removes its tag within one commit, so neither an expiry nor a kill can meet it. A trial tag of an earlier release counts as one of ours, so indexers and `index drop` replace it.
- A table with no `main`, no other ref and no gap still loses our tags, or it would keep replaced rows for good.

The advice to drop is given only for a table without an index. A `keep --release` that meets a drop no longer exits with 3 after it has removed the tag.

**A rollback that a second expiry has cut from the snapshot log.** Java, PyIceberg and iceberg-rust give a log entry its snapshot's own time if one commit made both. A log with such an entry is whole from then on.
Without one, the head counts as new only if it is the newest snapshot and the log has an earlier entry, as on a table whose `main` follows a branch. Otherwise it gets an anchor.
`test_a_rollback_that_an_expiry_has_cut_from_the_log_still_gets_an_anchor` fails on the code before.

**Still open.** That exception also lets a return to the newest snapshot pass, if it took two moves and the log was cut before the first. Format 1 has no sequence numbers, so there any snapshot counts as the newest. Without the exception, a table whose `main` follows a branch would keep an anchor, and its deleted rows, for good.
A table's very first guard, and one that takes a released tag's snapshot, may have no such snapshot to go on. In these cases an engine or a user has given a ref to a snapshot that a running expiry had chosen.
A first guard that misses the head can go with its snapshot too, which harms only a second expiry that has seen it. Making it wait for the head was undone, since a model tester's busy table behind a slow catalog was then never served. The test that is marked for L81 shows it.
Two more ways were weighed and not built. No note of ours can name a safe snapshot for a first guard, since only the head is one, and only while the commit asserts it. Serving without tags until such a commit lands would let every expiry end the cursors of such a table. The wait is a possible refusal, so this is no limit.

**Cost.** A table that was indexed keeps one snapshot until `--remove-guard`. A REST table keeps one more while its writers defeat every assertion, after a rollback until its next write, and while it gets only staged snapshots.
Before there is an index, `doctor` no longer finds a catalog that silently ignores tags.

**Tests.** `tests/catalogs/test_last_tag.py` and `test_doctor.py`. Those that fail on the code before include `test_a_command_during_an_expiry_leaves_a_tag`, `test_an_expiry_of_any_length_spares_a_tag_beside_writers_that_never_pause`, `test_a_rollback_behind_a_gap_does_not_hide_it`,
`test_doctor_never_has_a_tag_on_the_table` and `test_a_release_that_meets_a_drop_succeeds`. Tests that expect a bare table after a drop now give the flag.
