# Testing the promises under faults

## The problem

Unit tests and the simulation of publishing each cover one crate. Nothing showed that real processes keep the five
promises while they fail and the table changes, as a client sees it.

## The design

| Question | Choice | Why not the other |
|---|---|---|
| When to check | Afterwards, from a record | Checking costs about as much as sending, and a record can be checked again or corrupted on purpose |
| Where the truth about time comes from | The test's own REST catalog logs each commit on the machine's monotonic clock | A writer knows only an interval around its commit, and nothing of the indexer's. `harness/rest.py` cannot fail for one client |
| The full scan | Every data file is hard-linked before expiry can delete it. Filters (DuckDB) and term counts are computed once over all files, and a snapshot is an array of row numbers | `harness/oracle.py` scores each row in Python |
| Cutting nodes off | A relay at each node's `--advertise` address, which finds a connection's caller in `/proc` | Namespaces and packet filters need root |
| The table | About 5,000 rows of 32 dimensions, in about 25 files and 10 segments | A million scans of a large one would take hours. Recall at scale is the benchmark's job |

The long run shortens the hold on pins to 15 s. A new planner starts the hold again, and planners die too often for 130 s
to pass, so no file would ever be deleted.

## The long run

Commit 6aeb165, the development build (with debug assertions), seed 1, on a 32-core Xeon that other work kept at a load
average of 90 to 150 or more. It took 15 minutes, and under 2 more to recover and check on 8 processes.

```sh
python -m history FOLDER --seconds 900 --queries 1200000 --faults 560
```

**1,243,949 queries, 560 faults, 734 table changes, and no promise broken.** 458 snapshots answered. Expiry deleted 707 of
the 755 data files. The oldest head that was served had been replaced 54.9 s before. The lowest recall of any kind was 0.9978.

| Outcome | Queries | |
|---|---|---|
| Whole answer | 632,208 | Each compared with a full scan |
| Partial answer | 6,079 | Likewise, as far as `skipped` allows |
| `overloaded` | 312,910 | Nodes have two threads, and shed when the scheduler is late. The run cannot tell the machine's load from the faults' |
| `catalog_unavailable` | 77,179 | Mostly nodes that restarted during an outage: a node needs one catalog read to learn where a table lies |
| `index_behind` | 75,189 | |
| `deadline_exceeded` | 51,563 | One query in fifteen has a deadline of 20 ms |
| No reply from a node that was down | 40,939 | |
| `bad_request` | 23,831 | `like` named a row that the snapshot lacks, or one with no vector. Each was checked |
| `store_unavailable` | 10,023 | |
| `snapshot_expired`, `snapshot_abandoned`, `not_found` | 14,028 | Each was checked against the catalog's history |

Several faults overlap at most times, so these shares say nothing about ordinary availability. A later run of 300 s
(8a1f043, seed 7, 287,351 queries at 900 a second, 190 faults) on a less busy machine had 228,359 answers, 746 `overloaded`
and no promise broken.

## Bugs that it found

No run found a wrong row, score or count. All four bugs were needless or untrue refusals and omissions.

1. **`at_least` was refused as abandoned with no rollback**, 8,183 times in 289,014 queries. PyIceberg's expiry nulls the
   parent of the snapshots that remain, which looked like the start of history. The simulation expired with the Rust
   library, which keeps parents. The log's link now goes first, and the simulation expires both ways.
2. **A restarted node could make the others refuse.** It read the catalog, so its news was the latest, but while the index
   was behind it had no proof of freshness, and its news replaced theirs. Such refusals met 15,590 queries of that same run, in which no
   answer was over 29 s old, and a rolling restart failed queries. Proofs now carry over from one piece of news to the next.
3. **A node that watched the catalog and lost only that refused**, although its peers had fresh news. It now asks them.
4. **With `allow_partial`, one stalled read skipped its owner's whole share.** The list was honest, but healthy files were
   on it. A share that is unanswered at half time is now also asked for item by item.

## Does it catch bugs?

`test_history.py` plants 29 in a real record. Once, a build was also mutated in three places:

| Mutation | Caught by |
|---|---|
| BM25's statistics cached across versions | The 40 s run: 721 wrong scores |
| `skipped` always empty | The 40 s run: 6 short answers |
| Serving for 70 s instead of 55 | `test_stale_index.py` |

## Where the test was wrong

- It judged a kind's recall on as few as two answers, and one miss gave 0.9. With 40 queries a kind, 2,500 segments gave
  0.99 or more. It now needs 20 answers, and the test of many segments sends 40 of each kind instead of 2.
- It allowed no `not_found`. A snapshot that expired before any indexer saw it leaves no trace, so that code is now
  allowed for `exact`, but only if the catalog's history shows the expiry.
- Two early runs reported a crash by SIGHUP. Both times a paused child died as the shell that had started the run ended.
  It has not happened since runs get a session of their own.
- Under libfaketime each process burnt most of a core: its fix for monotonic waits made the allocator's background thread spin.

## What it does not check

Freshness is measured from when the request was sent, so a query with a long deadline may return an older snapshot than
60 s by the time it arrives. With a skipped segment, the hits are checked but not which rows are missing, since a client
cannot know a segment's rows. With the short hold, `snapshot_expired` is accepted for any cursor. Delete files and SQL
catalogs are left to `tests/changes`.
