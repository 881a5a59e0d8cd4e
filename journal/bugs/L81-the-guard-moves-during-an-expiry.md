# L81: the guard moves during an expiry, which then deletes live files (partly open)

**Found by** a model tester, at 4bd9173f, with Trino 434 on Iceberg's REST catalog.

**How it showed.** A commit of a healthy indexer came a second late. The table lost 75 of 150 rows, on four tables in six.

**Cause.** The guard moved to a snapshot that was no longer the head, and that a running expiry had chosen. A REST server removes such a snapshot with its new tags. That left `main` alone, and [L80](L80-expiry-deletes-live-files-after-our-last-tag.md) followed.
On the other catalogs, Java's expiry loses its swap and looks at the refs again.

**Fix.** A REST commit that moves the guard asserts that its snapshot, which is the newest, is still the head. No expiry can have chosen it then. If that fails, the commit is sent again at once without the assertion, and leaves the old guard's snapshot pinned for the hold.

Leaving that pin always would have been simpler. But it costs a second commit for each of a slow writer's, leaves pins on idle REST tables, and protects only for the hold. Asserting always would let busy writers stop the index.

**Twins,** which a model tester found. `index create` moved an earlier guard on REST with no such care, and now leaves a pin. `doctor` removed its trial tag without a new look for a gap. It now looks, and asserts the head in its first four tries.
The same tester saw the advice to drop given for a live index on an old Hive metastore. It is now given only for a table without an index. No test shows that.

**Still open.** An expiry's load leaves no trace, so these remain:

- `index drop`, `keep --release` or `doctor` removes the last tag while an expiry runs. Never removing the last tag would close that, but every table that was ever indexed would keep a snapshot for good.
- Beside writers that defeat the assertion, an expiry takes longer than the hold between its load and its commit, and has chosen every snapshot that is tagged by then. A rollback during an expiry can also make a chosen snapshot the head.
- The indexers stop just after an expiry has taken the guard, and the pin that is left ages out.

**Cost.** On a busy REST table, a commit can take a second request and leave one more pin.

**Tests.** `test_an_expiry_that_takes_the_guards_new_snapshot_leaves_another_tag` in `tests/catalogs/test_last_tag.py`. The one that is marked for L81 shows the drop.
