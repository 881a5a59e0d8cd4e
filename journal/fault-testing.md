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

## A second checker, on large tables and real machines

`tests/audit` was written from the docs by a model that wrote neither the service nor the first checker. Its table has 300,000
rows, three metrics and delete files, and the caches are too small for it. All runs used release builds, and a shared 32-core EPYC
unless they say otherwise. Requests count pages and retries.

| Commit | Seed, seconds, rate | Faults | Requests | Answered | Violations |
|---|---|---|---|---|---|
| 1e60350 | 1, 240, 80 | 40 | 32,533 | 25,344 | 5 fused scores, 1 cursor |
| 7cebfaa | 2, 240, 130 | 38 | 54,452 | 21,724 | 0 |
| 6af0018 | 3, 200, 80 | 35 | 27,659 | 17,590 | 0 |
| 5e208d7 | 4, 200, 80 | 35 | 27,296 | 19,417 | 0 |
| 5923a85 | 5, 240, 80 | 39 | 32,910 | 25,445 | 1 row passed over |
| c2b5ff6 | 5, 240, 80 | 39 | 32,986 | 23,674 | 0 |
| 4ed9470 | 7, 150, 50 | 29 | 12,803 | 10,705 | 0 |
| 841de3e | 7, 150, 50 | 29 | 12,742 | 9,074 | 0 |
| 841de3e | 48213, 150, 50 | 26 | 13,376 | 8,790 | 0 |
| c2b5ff6, ten machines | 7, 330, 110 | 13 | 63,100 | 24,543 | 0 |
| 4ed9470, ten machines | 8, 170, 55 | 7 | 16,163 | 10,755 | 0 |

The ten were virtual: five query nodes and two indexers of two cores each, PostgreSQL, the store and the client. Both runs had
pauses, a partition of over 60 s that also cut off the catalog, a destroyed node, and power losses that dropped unsynced writes on
query nodes, both indexers, the store and the catalog. The first also had a one-way partition, packet loss and a power loss on all
query nodes at once. It filled their cores, so 19,355 requests were shed. Afterwards every node served the head, and every retained
snapshot had all its rows. The lowest recall of any kind in any run was 0.957, on 23 answers with `distinct_by`. Eighteen such kinds,
asked 300 times each, gave 0.980 or more.

| Found | Remedy |
|---|---|
| With `allow_partial`, fused scores counted ranks among the rows that were read, so they were not the snapshot's | A fused ranking is whole, or the query fails |
| Rows of a skipped file had pushed others off a vector shortlist. The answer then passed over nearer rows of healthy files, even with `exact` | A skipped candidate keeps its place, at its upper bound |
| A cursor on `exact` ended after 30 s, when the lake expired its old snapshot | The docs promised too much, since only recent heads are pinned. They and the checker now allow this with `exact` and `ref`, if the snapshot is gone |

It does not check schema changes, Arrow, stemming, the ranking of fusion with `distinct_by`, or replies that are late or missing.

## Tests that failed by chance

The suite was run over and over, often two at once. Besides [a real race](publishing-and-clean-up.md#files-that-outlived-a-drop), three
tests were wrong. Each replacement was checked by a model that had not written it, and the first two were tightened by it.

| Test | Wrong because | Now |
|---|---|---|
| `check_queries` | A kind with one query failed on one missed row. On 24,000 such queries recall was 0.993 or more | Each kind gets 20 queries, and about 100 if it falls short. Simulated, a recall of 0.90 is caught in 96% of runs, up from 43%, and false alarms fall from 4% to none |
| Spark's schema changes | [Spark does not retry them](real-writers.md#sparks-schema-changes-do-not-retry) | Only `ALTER TABLE` is repeated |
| Random histories | After a rollback to a head that the nodes had yet to leave, they may still serve the heads in between | Those answers are checked against their own snapshots |

## The queries of release 0.6.0

Beside its usual queries, a history sends a tenth as many with tests of list elements, samples, distinct counts, clips with steps, joins and `since`. They have their own random stream, and the table's new list column has its own too, so a seed still draws what it drew before.

| Choice | Why |
|---|---|
| The table is joined with itself, mostly as another snapshot had it | A second table would need a second writer, catalog and archive. This way the other side is also compacted, rolled back and expired |
| The second snapshot of a join or of `since` is judged as a query of that snapshot would be | The rules for true refusals and for cursors under expiry then hold for it unchanged |
| Such a query is not owed an answer | Like any that names a snapshot, it may wait for a version. A run fails if one of the six kinds is never answered |

Twelve planted errors must be caught. With ten times the share, the first ten runs found no wrong row, but a panic and two untrue refusals: [H401](bugs/H401-a-lost-node-that-leaves.md), [B402](bugs/B402-since-denied-an-ancestor.md) and [B403](bugs/B403-one-querys-snapshot-failed-a-batch.md).
`mine` with `per`, clips by example, and exports of these queries are not asked for.

## The latest long runs

```sh
python -m history FOLDER --seconds 1380 --queries 1020000 --faults 520 --seed 20270106    # c2b5ff6
python -m history FOLDER --seconds 560 --queries 1000000 --faults 520 --seed 20270106     # 4ed9470
```

| Commit | Queries | Answered | `overloaded` | Faults | Table changes | Violations |
|---|---|---|---|---|---|---|
| c2b5ff6 | 1,090,363 | 901,492 | 421 | 520 | 1,238 | 2,163 |
| 4ed9470 | 1,060,597 | 790,186 | 1,955 | 520 | 545 | 0 |

All 2,163 came from three versions, which paired a recent snapshot with a schema that was made after the head had moved on. A new
planner steps through the snapshots since the last version, and gave each the current schema. It now passes over those that were
written under another. `test_stale_index.py` has the case, and fails without the fix. The second run was shorter for want of time,
so it is not the same schedule. Here and above, the binary called 4ed9470 was built before a rebase that only restyled one `match`.

The first command also broke no promise at 30b85b3, c2eeebd and 841de3e, in 1,091,521, 1,089,895 and 1,091,496 queries.

## The second long run

Commit d4885d2, the release build, a new seed, run once by a model that wrote neither the service nor the test. Other work
kept the 32-core Xeon at a load average of 10 to 100.

```sh
python -m history FOLDER --seconds 720 --queries 1050000 --faults 520 --seed 20270105
```

**1,082,817 queries, 462,797 of them answered, 520 faults, 567 table changes, and no promise broken.** No process crashed,
and no reply was `internal`. 323 snapshots answered. The oldest head that was served had been replaced 53.7 s before. The
lowest recall of any kind was 0.9977, and each kind had over 7,000 answers.

| Outcome | Queries |
|---|---|
| Whole answer | 457,235 |
| Partial answer | 5,562 |
| `overloaded` | 348,605 |
| `index_behind` | 62,924 |
| `deadline_exceeded` | 62,547 |
| No reply from a node that was down | 56,714 |
| `catalog_unavailable` | 45,736 |
| `bad_request` | 24,897 |
| `snapshot_expired` | 7,680 |
| `snapshot_abandoned` | 6,040 |
| `store_unavailable` | 4,694 |
| `not_found` | 183 |

The checker does not judge the following, which came from a separate pass over the record.

- **A third of the queries were shed**, and 12% in the first two minutes, when the load average was at most 21. A trial of
  120 s on a slightly earlier build (seed 11, 181,189 queries at the same rate, 85 faults, no promise broken) shed 2.4%.
  The run cannot tell how much is due to the machine, the faults or admission.
- **2,558 replies from nodes that were up came over 1 s after their deadline**, by up to 6.8 s, and 392 were answers. 96%
  fell in two minutes during which the clients themselves lagged their schedule. The trial had none.
- The longest time with no answer was 43 s, at the end of a 70 s outage of the catalog for all nodes.

## The first long run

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
  0.99 or more. A kind is now judged on at least 20 answers, of which any that are missing count as
  perfect, and the test of many segments sends 40 of each kind instead of 2.
- It allowed no `not_found`. A snapshot that expired before any indexer saw it leaves no trace, so that code is now
  allowed for `exact`, but only if the catalog's history shows the expiry.
- Two early runs reported a crash by SIGHUP. Both times a paused child died as the shell that had started the run ended.
  It has not happened since runs get a session of their own.
- Under libfaketime each process burnt most of a core: its fix for monotonic waits made the allocator's background thread spin.

## Independent review of the changed tests

| Change | Verdict |
|---|---|
| Recall needs 20 answers of a kind | **Too lax as first written**: below 20, even a recall of zero passed. Counting the missing answers as perfect (45f99ce, which a second model checked) still forgives one unlucky miss. Long runs were never affected |
| `not_found` for `exact`, if the snapshot has expired | Strict enough. It stays a violation for a retained snapshot, which a planted bug now shows, and for `ref` and `at_least`. It would let through an indexed snapshot that should get `snapshot_expired`, but none of the final run's 183 had answered before |
| The simulation accepts `Untraced` while the index is behind | Strict enough. It makes a query wait and serves nothing, it is never accepted for `exact`, and every schedule must end caught up. The older arm beside it is weaker: `Expired` is always accepted for `at_least`. The history checker and a directed scenario cover that |

## What it does not check

Freshness is measured from when the request was sent, so a query with a long deadline may return an older snapshot than
60 s by the time it arrives. With a skipped segment, the hits are checked but not which rows are missing, since a client
cannot know a segment's rows. With the short hold, `snapshot_expired` is accepted for any cursor. Delete files and SQL
catalogs are left to `tests/changes`.

Holding the README, `docs/promises.md` and the HTTP interface against the checker shows these gaps too:

| Promised | Gap |
|---|---|
| Errors that are worth a retry | Their number and their cause are not judged. A cluster that refused everything until the faults ended would pass |
| `deadline_ms` | A reply may be 45 s late |
| Recall for each kind | Only cosine, at 32 dimensions and 5,000 rows. Partial answers do not count |
| A whole version | Seen only through answers: counts during the faults, and every retained snapshot afterwards |
| Killing loses nothing | Processes are killed, but no machine loses power, and the catalog's state is never lost |
| A cursor lasts 70 s | Clients page at once, and never with fusion or `distinct_by` |
| Exact scores | Fusion's `vector_score` and `text_score` are checked where present, but its own `score` only for order |
| `committed_at`, Arrow, `explain`, tokens, stemming, `list_contains`, a table with no snapshot | Not checked under faults |

## After the faster takeover and the crowds

At d4c2d60 the long schedule (`--seconds 1380 --queries 1020000 --faults 520 --seed 20270106`) broke no promise in 1,091,297 queries,
and `tests/audit` none in two runs of 12,786 and 12,912 requests. Neither has data with crowds, and the same checker's own probe
found [recall of 0.93](crowded-vectors.md) there.

It also slowed the indexers' store, to see whether a silence of one second makes planners oust each other. They did so at most three times
in 130 s. But with every request 1.2 s late and a writer's commit every 2.3 s, nothing was published until the fault ended, probably
because a commit to a SQL catalog then always loses its race. Queries got `index_behind`, and no answer was over 55 s old. This was left as it is.

After the fix for crowds, at 30b85b3, the same long schedule and three runs of the audit, one on nine machines, broke no promise.
[docs/promises.md](../docs/promises.md) has their figures. Six new settings of the probe gave a recall of 0.995 or more.

## After publishing moved to the state file

A model that wrote none of the code reviewed the changed tests and ran both checkers, with development builds at a load average of 120 to 200.

| Change | Verdict |
|---|---|
| The simulation holds a snapshot's files only if one of our tags covered them | **Weaker, and so is the product.** It cannot see a pin that is missing. Scenarios hold that pins come in time, and the rule now also covers the current version |
| A kept definition is held only for names that `keep` confirmed | Narrowed after a failure, so that schedule was set aside and not fixed. The first release had no such rule. For other engines' tags, only a scenario is left |
| The planted bug "no guard" became "no condition" | Right for the state file, but every test then passed with commits that assert nothing. A new scenario fails on that |
| The table records each version | Weaker: the record lags by up to 130 s, and indefinitely while our commits lose. The simulation checks it only at rest |
| The history checker judges deadlines and refusals | Stricter. Between 8% and 46% of a run's queries were owed an answer |

| Found | Remedy |
|---|---|
| On a busy table, the served snapshot was pinned only once a compaction had been indexed. With expiry 4 s after the compaction, plain queries got `store_unavailable` and cursors ended. The first release answered both | The planner pins it as soon as it sees the compaction |
| With expiry at once, a cursor still ends. The first release kept it | None, short of a commit for each version. The docs say so |
| A planner that paused between its two reads put an older record in the table | It reads again if the record is ahead of its state |
| Under overload, 283 requests got `node_unavailable` while one node of four was down. At half the rate, one did | None. Probably a failed backup call is named in place of the overload. Both are worth a retry |

| Commit | Checker and seed | Requests | Answered | Faults | Violations |
|---|---|---|---|---|---|
| 3cef9ef | `history` 91733 | 23,908 | 22,049 | 60 | 0 |
| 3cef9ef | `history` 40427, expiry at once | 16,278 | 15,150 | 40 | 0 |
| 3cef9ef | `audit` 60611, 30 a second | 7,886 | 3,365 | 22 | 0 |
| 2b74add | `audit` 5519, 15 a second | 2,315 | 1,865 | 15 | 0 |
| 2b74add | `history` 77213, expiry at once | 43,509 | 40,630 | 80 | 0 |
| 2b74add | `history` 31847 | 43,321 | 41,178 | 25 | 0 |
| 47ccb94 | `history` 58309, expiry at once | 45,378 | 41,881 | 70 | 0 |
| 47ccb94 | `audit` 24683, 20 a second | 5,127 | 4,135 | 25 | 0 |

All 35,386 queries that were owed an answer got one. The history checker accepts `snapshot_expired` for a cursor whose snapshot has expired, so it does not
hold the 70 s. Neither checker sends batches, several examples, `max_distance` or `as_of`.

## After the glance and the new admission

A model that wrote none of the code reviewed the changed tests and made five runs with expiry at once. [docs/promises.md](../docs/promises.md) has their figures.
Three runs before them, on an overloaded machine, had no wrong row either. They failed for late replies, refusals in good health, a node that ended by SIGHUP,
and `as_of` on a node whose clock was behind, which has been fixed.

| Found | Remedy |
|---|---|
| The protocol's simulation excused every version of a planner that had not looked at the table since our tags were removed | It excuses one at most. 4,000 schedules pass |
| No test reached a first scan under a guessed bar. With `distinct_by`, or in several passes, a search's rounds depended on its holders | Fixed, with a test of eight guesses. No hit was seen to differ |
| 55 lines of batches got a `snapshot_expired` that the checker called untrue. The batch examined ran for 64 s on a node that was cut off, under a hold of 15 s | The checker holds a batch to a cursor's 70 s, and requires that its snapshot has expired |
| After the indexers had lost the catalog for 70 s, no version was served for another 25 s | None. The cause is not known |
| `as_of` just before a rollback was refused, though both snapshots were retained | None. Probably the metadata file that would prove the move was out of reach, which the checker does not model |

## Before release 0.4.0

These runs had `--seconds 420 --queries 210000 --faults 160 --seed 20270106 --retained-seconds 0 --hold-seconds 130`. None had a wrong answer.

| Commit | The machine's 32 cores | Checked | Refused in good health | Verdict |
|---|---|--:|--:|---|
| 8d3d96c | Busy | 258,705 | 2 of 6,202 | Passed |
| 91b58d4 | At a load of about 60, from builds and other tests | 256,495 | 130 of 6,708 | Failed, since the limit is 1% |
| 11cb9e4 | At a load of 32 at the start and 12 at the end | 259,105 | 0 of 6,700 | Passed |

All 130 refusals were `overloaded`. The load is the likely cause, but the last two runs also differ in their code, so that is not shown. One more run at 91b58d4 was stopped after a minute, because its checkout had been removed by mistake.

The scripts of the first testers were run on a release build of 4443cf9, but for those under `stress`, which held at 64aa378. Of 137, 135 held. Nineteen ran as copies with an adapted set-up and the same verdict:
they allow their folder with `--allow-location`, do not wait for an indexer's commit on Hive 2.3.9, ignore the trial swap, or time a fault by today's calls.
One of the other two waited for the release of a pin on an idle REST table, and held once its set-up wrote to the table. The other showed a fault in the fix of [W65](bugs/W65-reused-field-id-after-a-restore.md), and held on a debug build once that was mended.

`tests/audit` found no broken promise at e98e8e6, with `--seconds 150 --rate 50 --seed 7`, beside the test suite. It checked 9,651 whole answers.

The last runs were on a release build of 8a2d1bd, beside the test suite, at a load of 55 to 77.

- Of the same 137 scripts, 136 held. The one that waits for a pin on an idle REST table gave no verdict, as before. Those under `stress` were not run again.
- Three clusters were upgraded under load, from 0.1.0 on SQLite, 0.2.0 on PostgreSQL and 0.3.0 on REST. None of 13,863 answers was wrong, and 78 repeats of kept exports were equal.
- A model tester's own checker found no wrong row in 7,712 requests under faults, but failed the run on two errors. One export exited with 3 and `snapshot_abandoned`, probably where `search --keep` waits for a head that a rollback then abandons.
  Two expired snapshots got `not_found`. Neither was reproduced.
- The long history of `docs/promises.md` was not run on 0.4.0.

## In detail, as of commit 6fa6e016

### While nodes fail

`tests/history` runs four query nodes, three indexers, the sandbox's store and a REST catalog as real processes. Clients send
queries of every kind and batches open-loop, and wait up to 12 s between pages. The Python client and the command line export rows
and repeat each other's exports. PyIceberg changes the table, and a seeded schedule inflicts faults. All that the clients sent and received
is recorded, and checked afterwards.

| Promise | What the checker requires |
|---|---|
| 1 | The named snapshot was committed, and is the one that `exact`, `ref`, `as_of` or the cursor asks for. A batch has one snapshot. Each hit's file, position, fields and score are that snapshot's, in the named schema |
| 2 | That snapshot and schema were the head at some moment from 60 s before the request was sent. It descends from `at_least` |
| 3 | Hits, their order, pages, counts, facets and exports equal a full scan, also within `max_distance`. Mean recall is at least 0.95 for each kind of vector query, and for its answers from the directory of cells |
| 4 | Counts of the whole table are right. After the faults, every retained snapshot lists all its rows |
| 5 | There are `min(limit, matching rows)` hits unless `skipped` lists something, and it does only with `allow_partial`. A batch answers each query once |
| Expiry | No batch loses its snapshot. With the full hold, no cursor or export gets `snapshot_expired` within 70 s. Later, or with a shorter hold, its snapshot must have expired or its columns changed. Clients retry a page for that long, and it must come once its node is well. An export may run out of retries only during a fault of 55 s |
| Repeats | A repeat has the export's snapshot, schema and rows. Otherwise that snapshot has expired, or the columns have changed and the refusal says so |
| Errors | Each has a documented status and code, and one that is not worth a retry is true. A node that is up always replies |
| Deadlines | A node that is up replies at most 2 s after the deadline, which allows for a busy machine. `deadline_exceeded` never comes early |
| Refusals | At most 1% of the queries are refused while their node, all its peers but one, an indexer, the store and the catalog are well. A fault counts for up to 10 s after its end. Queries that shorten their deadline or name a snapshot are left out, except for `at_least` one that has been served |
| Recovery | No process crashes. After the faults every node serves the head and knows all its peers, unaided |

| Who | Faults |
|---|---|
| Query nodes | Killed, stopped, paused. Cut off from peers (also one way), the store or the catalog. Restarted with an empty, old, corrupt or full disk, or given one while running. Wall clocks wrong by up to 400 days |
| Indexers | Killed, stopped, paused beyond their lease, cut off, given wrong clocks. Two planners at once |
| Store | Killed, paused, throttling, stalling, resetting, losing replies and cutting them short |
| Catalog | Down, throttling, committing or replying late, losing the replies to commits |
| The table | Appends, copy-on-write deletes and updates, reordering compaction, rollbacks, tags, schema changes, and expiry that deletes files |

Every 100 s one fault lasts 70 s, which outlasts the bound on freshness. The seed fixes the schedule and the random choices,
but not the timing. It needs Linux, and libfaketime for the wrong clocks.

```sh
.venv/bin/pytest tests/history    # two short runs, one of five minutes at the full hold, one with 70 s of no indexer, and 51 bugs planted in a record, each of which must be caught
cargo build --release && cd tests
TEST_BINARY=../target/release/lakepin ../.venv/bin/python -m history /tmp/history --seconds 1380 --queries 1020000 --faults 520 --seed 20270106
```

| Flag | Effect |
|---|---|
| `--retained-seconds 0` | Expiry spares only tagged snapshots, and follows each compaction at once |
| `--hold-seconds 130` | The full hold, so that cursors must last. The default of 15 makes clean-up run more often |
| `--until-clean-up 1` | Only nodes have faults, so that one planner lives for two holds, and the run lasts until clean-up has deleted files |
| `--first-long-fault 1` | The faults of 70 s begin with the second of their list, which pauses an indexer |
| `--rows 160000` | The table is large enough for vector searches to go through the directory of cells. The report counts the answers that did, and those that the runs ranked by BM25 |

It exits with 1 if a promise was broken. That includes [known issue](../docs/known-issues.md) B3, which the runs of `pytest` let pass: a named snapshot that expired without a reader's pin, within 15 s of the work's start, beside a fault, or after a user's tag had gone. The folder keeps the record, the logs and `violations.json`, and running
the command on it again only checks it.

The long run above was last made at commit 841de3e, where it broke no promise in 1,091,496 queries and 520 faults, but was not judged on refusals or deadlines.
These shorter runs had `--retained-seconds 0`, on a busy 32-core EPYC. None had a wrong row or a late reply, and the lowest recall of any kind was 0.993.

| Commit | `--seconds`, `--queries`, `--faults`, `--seed` | `--hold-seconds` | Checked | Refused in good health | Verdict |
|---|---|--:|--:|--:|---|
| dd25df3 | 240, 48000, 90, 61207 | 130 | 59,663 | 1 of 6,931 | Passed |
| dd25df3 | 300, 24000, 110, 90412, with `--rows 160000` | 130 | 30,952 | 15 of 3,196 | Passed |
| dd25df3 | 300, 90000, 115, 33871 | 15 | 112,709 | 5 of 8,996 | Passed, once the checker had a rule for batches that outlive the hold |
| b3271ff | 300, 45000, 115, 75219 | 15 | 56,331 | 0 of 5,518 | Passed |
| 91b58d4 | 420, 210000, 160, 20270106, at a load of about 60 | 130 | 256,495 | 130 of 6,708 | **Failed** on those refusals, which were all `overloaded` |
| 11cb9e4 | The same, with cores to spare | 130 | 259,105 | 0 of 6,700 | Passed |

The tests in `tests/faults` reach what random schedules seldom do. Their records go through the same checker.

| File | Holds that | Promises |
|---|---|---|
| `test_stale_index.py` | With no indexer, nodes refuse within 60 s and recover. `at_least` outlives history that expired meanwhile. Two planners publish only whole versions. A backlog is not served with a later schema | 1, 2, 4 |
| `test_staleness.py` | With `max_staleness_ms`, or `exact` on a mounted snapshot, queries outlast the catalog and the indexers, and get no snapshot that was rolled back | 1, 2 |
| `test_cut_off.py` | Without the catalog, nodes refuse within 60 s and recover. A node that was isolated or paused never answers from the past | 2 |
| `test_partial.py` | An unreadable or stalled file or segment fails the query, or is the only thing that `skipped` lists. Deadlines end queries. A lost or corrupt index is rebuilt | 4, 5 |
| `test_under_load.py` | Overload gets 429. A rolling restart fails no query. 2,500 segments work with caches of 2 MiB | all |

### On large tables and several machines

`tests/audit` is a second recorder and checker, which shares no judging code with the first. Its table has 300,000 rows, a vector
column for each metric and over 40 segments, and the caches are too small for it. The writer adds position and equality deletes,
compacts, rolls back, tags and expires, on a SQL catalog. Every answer is compared with a full scan, fused scores too, and clients
wait up to 62 s between pages. It does not change schemas, or judge how many queries are refused.

```sh
cd tests && export TEST_BINARY=../target/release/lakepin
../.venv/bin/python -m audit /tmp/audit    # four nodes and two indexers here, which it kills, stops and pauses
../.venv/bin/python -m audit /tmp/audit --nodes URL,… --store URL --catalog URI    # your machines, and your faults
```

At commit 841de3e it found no broken promise in 12,742 and 13,376 requests on one machine (`--seconds 150 --rate 50`, seeds 7 and 48213).
Nor did it at 30b85b3, in 15,821 on nine (`--seconds 170 --rate 55 --seed 8`). Those went through a partition, a pause, a destroyed node, and power losses on a query node,
the indexers, the store and the catalog. The store's machine was too small for that load, so only 48% of them were answered.
[The journal](fault-testing.md) has every run.

## The tests that changed after release 0.4.0

A model that wrote none of these changes checked them. Its own repairs to the simulation and the balancer are in the last column.

| Change | Verdict | Now |
|---|---|---|
| The balancer resent a query at every failed check | **Easier.** A query could visit every node. The first form was wrong too, since it resent to nodes that had failed together with the first | One resend, to a node that has just passed a check, and none from a node that only drains. The scripts of 0.4.0 allowed two |
| The restart's load goes only to nodes that exist | Harder, since half of it had gone to unused addresses. But both forms were **easier** than the scripts of 0.4.0, which failed every query until a node was ready | Such a query is sent, and counts as failed |
| The slow store's bound went from 20 to 30 s | **Easier** | 20 s |
| Simulated copies from peers were free, and outlived their sender | **Easier**, and it hid [H68](bugs/H68-copies-overload-their-senders.md) | They take the sender's link and its measured CPU time. A sender that fails costs the real wait, and the rest comes from the store |
| A swamped node had always just fallen silent | **Easier** | It is silent for as long as it has been swamped, up to the length of its queue |
| Copies that yield took no turns at the store | **Easier** | They go through the real `Pace`. The model's store still never throttles |
| Seed 9845 passed by a new random stream | It shows nothing, and nor does 2763 | H16's expected failure tries a hundred streams |
| A simulated node waits to be a member before it has its share | As strict. A real node always counts itself | |
| Chunks from peers arrive while the store is lost | As strict. Real ones do | |
| The 10,000 schedules, their load and the judge | Unchanged | |
| The test of replicas loaded the one coordinator that turns first | **Easier** | Six coordinators again. It passed at a load of about 70, and needs over a core for its nodes |
| `verify` is paused between SQLite's statements | As strict, as H49 has tests of its own | It also asserts that the command still runs at the expiry |
| `a_corrupt_cache_is_read_around` | Stricter: every byte in place of four | |
| The idle case of `no_pin_protects` | Stricter: the old case stays | |
| The port to the paged ledger | **Easier** in one place: the random histories lost the cramped indexer without paging | They run both |
| The port to paged deletes | As strict, with one more assertion | |
| The marks of offsets were excused from the check of their direction | **Easier**, and needlessly | None is excused |
| The assertion on stills, the grown tree's bound, and the corpus's limits on work | **Easier** | The first two are back as expected failures. See [B92](bugs/B92-limits-on-work-gave-way.md) |
| The history's checker knows `max_staleness_ms` | As strict. No client of it sends that yet | |
| `test_random_schemas` waits for the nodes after an alter | As strict. That delay was documented in 0.4.0 | |
| `test_copies` waits for the head's version | As strict. It had meant to, and a rename beside an equally fresh copy is another case | |
| `test_peers` waits for every node's log | The wait is as strict. But with one segment only its owners read rows, which was **easier** | The table has thirty segments |
| `test_verify_sample` searched for a seed that misses a hit | It depended on chance | A unit test gives the miss, and the command must pass on 45 fixed seeds |
| The verdicts that changed with the [marks of kept tags](definitions.md) | As strict or stricter. A kept tag's age is still endless, and Spark's expiry and replace left it whole | Random histories on real processes, and stories drawn from the code, found W119 to W122 |

### The check of those repairs, and of later changes

Another model, which wrote none of them, checked the commits from 6fa6e016 to bfd5146d.

| Change | Verdict | Now |
|---|---|---|
| The balancer's repair | Stricter. It checks a node once more before a resend, and that time counts | |
| The simulation's repair | Stricter. Copies cost their senders, and the bound of 20 s is back | |
| Its later edits, for H68 | As strict. They mirror rules that nodes have, mostly through the same code. The schedules and the judge's bounds are unchanged, the expected failures must now pass, and a restart's reads from the store are bounded too | |
| A late store keeps calls on a node that has just fallen silent | As strict. One case changed with the rule, and new ones fix its bound | |
| Later nodes of a route wait before they copy | **Easier.** Nothing showed any more that they ever copy | That is asserted again |
| After a loss, owners may differ from a fresh placement's | **Easier.** That equality was also the only bound on a node's load after a loss. The busiest node now answers for up to 17 parts where it would have 12, and for up to 12% more after the loss of a zone with 500 parts | The owners may differ, by design. The busiest node has at most 1.5 times as much |
| Two expected failures of H15 | Stricter, since both must pass | |
| `corrupt_each_kind` | As strict. It damages the version that it then verifies, with the same assertions | |
| The protocol's simulation dates commits by a counter | Slightly **easier**, since two commits no longer share a millisecond by chance. But a seed must replay, and the scenarios keep the real clock | |
| The corpus skips segments in which no row passes the filter | As strict for recall, since the right hits come from all segments. Its work is a lower bound, as nodes rule out segments by their bounds and keys alone | |
| The cold test took the best of three tries | **Easier** than its name. A fourth wave in one query of ten would have passed | Only the first try counts. None of 420 took a fourth wave, and it also passed on one busy core |
| The model of tags exempted those that no planner saw | **Easier**, and it hid [W123](bugs/W123-an-unseen-tag-passes-for-its-namesake.md) and [W124](bugs/W124-an-alter-is-dated-by-the-last-commit.md) | See those |
| Six coordinators may time out in the test of replicas | **Easier**, since that case cannot fail by a timeout | It is listed as [B96](bugs/B96-a-starved-home-gets-no-replicas.md) |
| The reference generator and the mix, since 0.4.0 | Unchanged, but for two accessors. A relabel still draws each file with the same chance. The checker only passes over rows that lie beyond ten nearer ones | |

### The changes from bfd5146d to release 0.5.0

The same model read every change to an existing test or benchmark. Those that only follow a rename or a new argument are left out.

| Change | Verdict |
|---|---|
| The expected failures of B89, B92's tree, B96 and the bugs that were found meanwhile | Stricter, since all must pass |
| B92's test of stills moved to the corpus | The bound of 336 cells is the same. The table now has a directory, as such a table does on nodes. Under dot it asks for a row, and no longer for the mean of two |
| The model of tags | Stricter. No tag may get another definition, and an unseen one may be refused where lakepin's commits are backdated |
| Three scenarios set the writer's clock before a later tag | **Easier**, as is the rule: a writer with a slow clock now gets a refusal |
| `many_files.py` | Its harder defaults are back |
| The simulation of serving | As strict or stricter. The replicas' load rose from 0.8 to 0.9, and cold reads always count against a node's room |
| The plan's test gives spare columns 30 bytes in place of 100 | As strict. A new test has the case in which they do not fit |
| Two tests of slow commits have a longer stall or a larger file | As strict, since a small file now takes one read in place of two |
| The indexer's tests wait for SQLite's lock, and keep their catalog in memory | Slightly **easier**: they no longer fail if the indexer keeps a writer waiting. `tests/catalogs` tests that |
| `features.py` takes turns, `test_partial_pages` waits for the directory, and `side_by_side.py` expects the note of a ref | As strict |
| The new checker in `tests/promises` gained three excuses | **Easier** than its first form. They are B3's cursors, any definition for a branch's snapshot, and `snapshot_expired` while an index is being dropped or moved |

That tester also tried the programs with data and checkers of its own. It found no wrong row, count or score, and no kind of query with a recall under 0.95.
One weakness stayed within the promise. Among joint angles of 4 to 12 dimensions that all leave one home pose, up to about one query in a hundred finds none of its nearest rows. That showed with 32 or more segments.
