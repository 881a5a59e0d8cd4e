# Expiry without commits

## The problem

By default lakepin makes no commits, so no tag holds an expiry back. A study ran two nodes, an indexer and a writer on the slow store, with ten head queries a second beside a cursor, an export, a batch and `mine`. These are the study's figures, of one run each:

| Case | Head queries failed | Jobs failed |
|---|---|---|
| `busy`: six compactions, retention of 60 s | 0 of 1,278 | 0 of 234 |
| `small`: 100,000 rows, three compactions, each expired at once | 0 of 607 | 12 of 125 |
| `large`: 2M rows, one such compaction | 15 of 649 | 13 of 120 |
| `idle`: an old head, compacted and expired | 0 of 557 | 4 of 117 |
| `eager`: four commits a second, only the head retained | All from second 55 on | 85 of 198 |

No answer was wrong. But in `eager` the index never advanced, and the other refusals said `store_unavailable` or only `index_behind`.

## Publishing an expired snapshot

With commits, a version waits for its tags, and an expired snapshot can get none. Without them that rule protects nothing, since a retained snapshot may expire a moment after its publication. So it now holds only while versions wait for tags (`Recorder::is_too_late_for`).

| Question | Answer |
|---|---|
| Was it ever the head? | An indexer makes only a snapshot current that it has itself read as the head |
| Was it the head in the last 55 s? | A node's proof is a read that showed it as the head, or one with a lower sequence number. Neither needs it retained. The state's log supplies its number |
| Did the node's own catalog have it ([W219](bugs/W219-a-lost-commit-that-no-node-knew-of.md))? | The node or a peer saw it as the head in a metadata file that the node's catalog has had. Failing that, the node reads the earlier metadata files |
| What if those files are deleted too? | The indexer publishes it if `main` is cut behind a later snapshot. Nodes then need a sighting, and skip the versions of heads that nobody saw |
| Are its files there? | An expiry takes only files that a later snapshot has removed. Beside appends those are manifest lists, which no query reads. After a compaction, a query that needs a vanished file waits for the next version |

An indexer can also lose the race for a head's manifest list. That used to restart its pipeline, with growing pauses, and then made it step down. It now passes over that head, so merges go on.
Only after eight in a row does it start again, and after four such starts without a version it records the expiry as its error. Every `index_behind` then names it.

| Option | Why it lost |
|---|---|
| Record in each version the metadata file in which it was the head | It changes the stored format, and a peer's sighting or the earlier files show the same |
| Read a vanished row from the compaction's outputs | The study: that needs the very row map that is awaited |

## The refusals

`FollowedTable::refusal` words them, and `Index::with_expiry_remedies` adds the remedies unless lakepin's tags are in place.

| Work | Code |
|---|---|
| Bound to one snapshot: a cursor, an export, a batch, `exact` | `snapshot_expired` |
| For the head, whose snapshot the node knows to have expired | `index_behind`, or `deadline_exceeded` if it had started again |
| For the head otherwise | `store_unavailable`, which names both possible causes |

I had first left the expiry out of the last. A history under faults then showed a node that had lost its catalog, and so could not know of the expiry that had taken its file. A subquery reads only the index, so it loses no file.

## Measured

The study's script, with a debug build and one run each. Several runs shared four cores of a busy machine, most of them with a build too, so the times say little. No answer was wrong.

| Case | Without commits: head queries failed | Jobs failed | Append to searchable, p99 | With commits: any failed | p99 |
|---|---|---|---|---|---|
| `eager` | 0 of 800, against 248 before | 0 of 149, against 81 | 2.9 s | 0 | 23.2 s and 10.4 s, against 24.2 s for bb048b95 beside the second |
| `busy` | 0 of 1,232 | 0 of 237 | 2.5 s | 0 | 16.0 s |
| `small` | 14 of 990, while a compaction took 11 s to follow | 20 of 152 | 14.4 s | 0 | 15.3 s |
| `idle` | 0 of 619 | 6 of 100 | | 0 | |

The times of `eager` with commits have since been [traced and cut](bugs/B302-an-expiry-restarts-the-pipeline.md). `large` was not run. A first run of `busy` without commits ended when the script's own compaction lost to its writer. The three times of 14 to 16 s come from runs beside a build, and were neither traced nor compared with bb048b95.
