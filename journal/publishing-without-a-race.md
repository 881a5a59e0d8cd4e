# Publishing without a race against the writers

**Part of the code that this entry describes has been deleted.** [Tagging before serving](tagging-before-serving.md) replaced its timing of tags.

## The problem

A version became visible in a catalog commit, which has to win the same compare-and-swap as every writer. With four writers and
200 ms more for the indexer's metadata requests, 1 of 129 of our commits landed, and queries were refused. Each commit that did
land cost some writer a retry: PyIceberg made 34 appends in place of 51. And a catalog that takes no tags, or no commits from us, could not be used at all.

## The two designs

1. **A conditional write.** The index's state lies in one file that is replaced with `If-Match`. The table's properties and tags follow in fewer commits.
2. **A row lock.** The commit stays. After one lost race on a SQL catalog, it locks the table's row, reads, writes the metadata and swaps.
   `experiments/row-lock.patch` applies it to 0ae1fbb.

`bench/publishing.py` ran each three times on a 32-core machine whose load was 70 to 130. 0ae1fbb was a release build and the other two were dev builds.
Eight writers each began a commit once a second for 75 s, with 100 ms between reading and swapping the pointer.

| SQL catalog | Delay | Commit to searchable, p99 | Refused queries | Commits beside lakepin, of those alone |
|---|---|---|---|---|
| 0ae1fbb | 500 ms | 77 to 80 s | 215 to 228 of 750 | 97 to 103% |
| | 1.2 s | 86 s, or never | 210 to 219 | 96 to 98% |
| Row lock | 500 ms | 10.5 to 11.0 s | 0 | 75 to 76% |
| | 1.2 s | 18.5 to 19.5 s | 0 | 66 to 73% |
| Conditional write | 500 ms | 3.8 s | 0 | 95 to 99% |
| | 1.2 s | 5.0 to 5.2 s | 0 | 95 to 102% |

| One PyIceberg writer, 120 s, SQL catalog | Appends, of those alone | Lost races |
|---|---|---|
| 0ae1fbb | 82 to 85% | 18 to 20 |
| Row lock | 74 to 88% | 13 to 26 |
| Conditional write | 101 to 103% | 0 |

On the benchmark's REST catalog, whose server repeats a lost swap itself, 0ae1fbb was not starved but slow: 13 to 18 s and 18 to 28 s, against
3 to 3.5 s. The PyIceberg writer lost nothing there with either design.

The lock ends the starvation, but the writers pay for all of the indexer's slowness, and a paused indexer would stop them altogether. It also
does nothing for a REST catalog or for one that takes no commits. The conditional write was chosen.

## What the choice costs

This proved too much, and versions [wait for their tags](tagging-before-serving.md) again.

The guard used to sit on every served snapshot from the moment it was published. Now it lags, so expiry can take files that a query reads.
Both cannot be had at once: one tag for each version is one commit for each version. What narrows the gap:

- Only a commit that removes data files needs a pin. On a table of appends and upserts there are none.
- That pin is set before the new version is published, with a wait of at most 2 s.
- A table that has been seen to expire young snapshots gets a commit for every version again. The first such expiry can still come too early.
- A query whose file has gone starts again on the next version.

When our commits are starved, the record and the pins wait for a pause of the writers. Taking the row lock for these rare commits
was considered, and left out because of the paused indexer.

The simulation's rule for running queries had to change with this. It was: a superseded snapshot stays for the hold. It is now: if one of
our tags covered its files when it was superseded, they stay for the hold after it left the head. Scenario tests hold that the tag is there in time.

## Smaller choices

| Question | Chosen | Instead of |
|---|---|---|
| How to order the writes | `If-Match` on one file | Numbered files that are only created. Old ones must be deleted, and a paused writer can then create one again, so every write and read needs a listing |
| Where the file lies | In the index's own folder, which the table's property names | One file for each table's UUID. An old copy of a table has the same UUID, and would take the index for its own. Only an index that no table can name lies there |
| How format 1 is migrated | Not at all. The record keeps the old layout, and stands in for a missing file | A migration step, which would not have covered a lost file |
| When to commit | When the writers are still, or once in about 30 of their commits | A fixed gap, which is too long for a quiet table or too short for a slow writer that never pauses |

## Wrong guesses

- **Reading the state first and the table second makes the table at least as new.** A client test with a stale copy of the catalog got
  "a rollback abandoned it" for the newest snapshot. A replica does the same, and clean-up would have dropped that version. The state now
  holds the table's sequence number, and nothing is written on an older table.
- **A table that expires at once shows a history shorter than the hold.** Our own pins stretch it to one hold, so the careful mode would switch itself
  off. The bound is two holds.
- **The writer alone and the writer beside lakepin can be timed one after the other.** That gave 79 and 84% with no lost race, from the machine's other
  work. They now run at the same time.

## What the simulation found

400 schedules passed at the first run, and 5 of 6,000 failed.

| Schedules | Fault | Fix |
|---|---|---|
| 4 | A rollback returned to a pinned snapshot. When that was superseded again, only the publishing process knew that it needed a new pin, and another released the old one | The state lists the superseded snapshots until the table has recorded it, and every commit pins them |
| 1 | An engine set a tag while a planner was paused just before publishing an altered definition, so the tag changed its definition | No order of reads closes that for a tag that lakepin does not set. `keep` binds its own tag whenever an alter has come first, and the simulation now holds the names that `keep` has confirmed |

With both, 6,000 schedules pass, with 7.9 million steps under faults. Calling `keep` changed what each seed does, so the first story is also a scenario test.

## Skipped snapshots

They were built newest first, so one among 5,000 was still not served after ten minutes (`bench/publishing.py skipped`). A node that is asked for one now leaves a file in the
indexers' folder, which they list anyway, and the wait was 2 to 3 s. Part of that gain comes from the planner, which now derives a version at the cost of its change.

## Clean-up

Each round listed the folder and walked every kept root, partly under the publisher's lock. It now counts references, reads only the roots and
lists that came and went, and lists a large folder in one round for each 20,000 objects. This was not timed at 500,000 files.

## In detail, as of commit 6fa6e016

### Publishing

The registry and the state file change only by conditional writes, which S3, GCS, Azure and MinIO support and `doctor` checks. On local files, a lock and a rename do the same.
A process reads the file and then the table, decides, and writes with `If-Match`. If that fails, it starts again. A command writes the registry before the table, so its decision holds if it dies in between.

Only the planner writes the state file, at most once a second. The current version moves to an older snapshot only after a rollback or a restore.
If the file is lost or an older one is put back, the planner writes it again from memory or from the table's properties. A lost object or chunk of the log gives 503 until it is rebuilt.

### Which version a query gets

| Request | State of snapshot S | Answer |
|---|---|---|
| `at_least` | On `main`, retained or not | The current version once it is S or later. Until then the query waits |
| | Unknown, staged, only on another branch, or expired without a trace | The query waits, and then gets `index_behind` with that reason |
| | Undone by a rollback, cherry-picked as another snapshot, or on a dropped branch | `snapshot_abandoned`, with that reason |
| | Cut off from the head by snapshots that expired before an indexer saw them | The query waits while the indexer recovers them from the metadata log. If it cannot: `snapshot_expired` |
| `exact`, `ref`, `as_of` | Retained, with a version | That version |
| | Retained, but its version is not built yet | `index_behind`, and the indexers build it next |
| | Older than the index | `not_found` |
| | Expired | `snapshot_expired` |

`as_of` looks S up in the table's snapshot log, whose times come from the writers' clocks. Expiry leaves gaps there, so lakepin uses an entry only if a parent or an earlier metadata file shows that the next one followed it directly.
The planner copies these times into the index's log, where they outlast the table's.

After `index alter` the head gets a new version. That snapshot and all later ones have the new definition, as has one that a rollback makes the head. Older snapshots keep theirs, and a tag keeps that of its note.
`keep` writes the note before the tag. A tag that is set anew after its removal gets a new note, and one that a restore brings back has its old one. Where the two would differ and neither the metadata log nor the record tells which it is, the tag gets `not_found` until you keep it or set it again.
On an index that has been altered, an engine's tag may get `index_behind` until the planner has noted it.

### Clean-up

The index keeps a version for each retained snapshot, so its size follows the table's expiry. Every 130 s the planner deletes the objects that the state has listed as *condemned* for a whole hold, and condemns those that no version needs.
A version is published only if its new objects exist and are not condemned. Condemning one would fail that conditional write, so no pause lets an indexer publish a deleted file.
The hold is the 60 s bound on staleness, the longest deadline and some slack. It runs on monotonic clocks, so a restart or a wrong wall clock can only lengthen it.

A snapshot counts as expired only if it is missing from a descendant of a table that had it. When the index follows an older table, another history or another address, its versions are set aside for 15 to 30 days.
A tag's note goes 30 days after its snapshot.

Objects that were never published or are lost show only in a listing of the folder, which is made in one round for each 20,000 objects.
