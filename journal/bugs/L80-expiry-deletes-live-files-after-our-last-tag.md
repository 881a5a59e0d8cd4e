# L80: Java's expiry deletes live files once lakepin's last tag is gone (partly open)

**Found by** a model tester, at 4bd9173f, with Trino 434. Release 0.4.0 has it too.

**How it showed.** The guard aged out after a day without commits, and that expiry deleted the files of 225 of 400 live rows, on two tables in three. After an expiry, `index drop` and another expiry, 75 rows were gone.

**Cause.** It is apache/iceberg#13568, which only a second ref sets off. `RemoveSnapshots` cleans up incrementally if the table has one ref when it is read again after the expiry's commit.
That clean-up deletes the files which an expired snapshot added, if their manifest is obsolete and the snapshot is no ancestor of the head. It finds the ancestors by their parents, so a gap hides the older ones. The versions that were tested also take any ref from before the expiry for the head.
The first two steps were checked against Iceberg's source. The last rests on the tester's reading and runs.

**Fix.** Our last tag never goes by age, and never by our hand while a snapshot lies behind a gap.

- The guard has an endless age, and is no longer renewed. A planner replaces one that can age.
- A commit that would leave no guard sets one of no index on the head. So does `keep --release`. `index drop --remove-guard` removes it, unless a snapshot that no other ref holds is older than the head's oldest retained ancestor.
- `doctor` fails on a guard that can age, with or without an index. No message or page advises the plain removal of our tags any more.

**Four faults of the first fix,** which a model tester found with Trino. Each cost 75 rows.

| Cause | Fix |
|---|---|
| A summary whose totals equalled its additions ruled a gap out, but iceberg-rust 0.6 to 0.9 writes such totals on every append | No summary counts. So a drop also leaves a guard after a replace, until the earlier snapshots have expired |
| On format 1, a writer's fast clock made a snapshot behind a gap seem newer | Only sequence numbers count, so any snapshot without a ref may lie behind a gap there |
| Two releases, or a release and a drop, each counted on the other's tag | Where there is a gap, such a commit asserts the tags that stay, and decides anew if it fails |
| After a replace there was no `main`, so a kept tag was left as the only ref, with a gap behind it | Without `main`, each ref counts as a head, and the guard goes on one of their snapshots |

**An attempt that was undone.** Beside an [old Java writer](L60-commits-make-old-trino-lose-rows.md), a planner replaced an earlier release's guard by one commit, while the head had too few manifests for a merge.
A model tester showed that this commit undid half of a `DELETE` of Trino 434, on a table with four manifests and two partition specs. So the count of manifests proves no commit harmless. `test_such_a_guard_gets_no_commit_beside_an_old_writer` guards against it.

**Where the rest is a limit.** The tag's age is in the table's metadata, and the expiry reads nothing else, so only a commit changes the outcome. A model that checked this accepts it as a limit where the catalog denies commits, or no process of ours runs before the expiry.

**Where it is open.** On Glue, on an old Hive metastore, on a table that deletes its metadata files and beside an old Java writer, lakepin itself withholds the commit. That is a choice between two risks, and withholding is not shown to be the smaller one.
The operator can avoid both, so the changelog asks for an endless tag while the old indexers still renew the guard, and `doctor` fails on a guard that can age. An indexer that refuses to upgrade such an index has not been tried.
Tables whose tags were removed earlier, or by an engine, may have a gap already.

**Cost.** An abandoned index, or a table that no longer gets commits, keeps one snapshot under every engine's expiry. A drop may have to be repeated. On a busy table whose expiry retains nothing, that succeeds only while the writers pause.
A pin on an idle REST table used to go with the guard's renewal. It now gets a commit of its own, 12 hours after its maximum age.

**Tests.** `tests/catalogs/test_last_tag.py`. The one that is marked for L80 shows what is open.
