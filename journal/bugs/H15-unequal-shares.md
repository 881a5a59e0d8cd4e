# H15: one client or one table took more than its share

**Found by** a model tester under stress, at release 0.3.0. The last part was in the documents' own measurements.

## One bulk query made light ones time out

**How it showed.** Beside one bulk query on 250 segments, a query of 9 ms got 504 for a third of its tries.

**Cause.** Over 100 segments were matched in rayon's global pool, which all lanes shared, first come, first served. Its time was charged to nobody, and its threads had the niceness of whichever query used it first.

**Fix.** The query's own thread matches all its segments. The query crate no longer uses rayon.

**Cost.** On an idle node, a costly filter on over 100 segments no longer uses several cores.

**Test.** `test_a_bulk_query_on_many_segments_works_at_its_own_priority_and_is_charged` in `tests/test_sharing.py`.

## One client held 93% of the memory for queries

**Cause.** The ledger was kept by client and lane, so each lane could take three quarters of what the others had left.

**Fix.** It is kept by client. So that a client's exports do not shut out its own light queries, which the separate ledgers had prevented, its heavy and bulk queries stop 25 MiB earlier.

**Tests.** `test_one_client_holds_three_quarters_of_the_memory_for_queries_at_most` in `tests/test_memory_bounds.py`, and one in `crates/query/src/admission/memory.rs`.

## One table's long texts kept another from being indexed

**How it showed.** During the first indexing of texts of 30 kB, a commit of 25,000 rows to another table waited for a minute, and that table was then refused.

**Cause.** An indexer shared out only the room that came free, and tasks of long texts take minutes.

**Fix.** A table with less than an equal share starts its tasks beside those of a table with more. If memory is short and a commit has waited for 3 s, that table's youngest task is stopped, and is offered again.

**What was not chosen.** Tasks cannot be cut by bytes, since a file's size says little of its texts once they are decoded. Keeping room free for one more table fails as soon as two tables have long tasks.

**Cost.** An indexer can run up to twice as many tasks as usual, within its memory. A stopped task's work is lost. A table's oldest task is never stopped, so a commit still waits if the memory holds only one task for each table with long ones.

**Tests.** The other two in `tests/test_sharing.py`, and those in `crates/indexer/src/machine.rs`.

## Hundreds of connections get others' queries refused

**How it shows.** `bench/overload.py --conditions exact in_list`, on busy machines.

**One cause, which is fixed.** A lane narrowed only as its queries ended, and by the part of their time that they had queued. For queries of seconds that is next to nothing, so the heavy lane kept its whole window beside a congested light one.
A lane of long queries now starts no more than a harmless number while a more urgent one is congested. Doing so for all queries was tried, and left cheap bulk queries 0.8 of the 1.2 cores that were spare.

**Two more causes, which are open.** The operating system shares a core among threads. Ten threads at niceness 10 weigh as much as a light one, and a node runs a thread for every call that any coordinator's window lets through.
The light lane also refuses by its own congestion, whoever causes it.

**What was tried.** In commit 2b0a474, one client's pieces in a lane took turns on one thread for each core. The light lane also let its line grow while another client ran more in a lower lane than that lane narrows to.
A bound for the whole lane was not chosen, since other clients' short pieces would wait for long ones.

The table compares debug builds before and after that commit, with three nodes, the store and both clients on four cores, and 200,000 rows. The builds also differ by other fixes, and the runs are short and noisy: one with nothing beside the mix had 25 refusals.

| Beside the mix | The mix's refusals before | After | Greedy answers before | After |
|---|---|---|---|---|
| `exact`, with the mix at 200 q/s | 35, 49 | 0, 0 | 42, 45 | 31, 25 |
| `exact`, at 120 q/s | 0, with a p99 of 373 ms | 0, and 249 ms | 48 | 25 |
| `IN` lists, at 120 and 150 q/s | 4, 28 | 41, 71 | 37, 72 | 36, 52 |

**What a model tester found.** A piece kept its turn for as long as it computed, and a query has a piece for each segment. So one long query took all of its client's turns.
On an idle node with two threads, beside one query of 30 `ILIKE` patterns over 72 MB of text, the same client's facet on a table of 100 rows got 504 after 5 s, and then 429. Without the turns it took at most 20 ms.

**Why it was undone.** One query could set that off, and a whole web page or proxy can be one client, whereas the bug needs hundreds of connections and busy machines. The `IN` lists were also worse in both runs, for a reason that is not known.
The two changes were measured only together, so both were undone. Spare turns for a query that holds none, or giving up a turn after some milliseconds, might work, and neither was tried.

**What was left.** Both `exact` searches and `IN` lists can get others' queries refused. Turns would not help with the lists: few of them run at once, since most wait unread for memory, and heavy threads had only a tenth of a node's CPU time.
The greedy client's own process also took from the same cores.

**A second try.** Niceness 19 for the heavy threads gives fifty of them the weight of seven, and makes no piece wait for a turn. It was set from outside, on debug builds with 100,000 rows and everything on three shared cores, beside the mix at 160 q/s.

| Beside the mix | Niceness 10 | Niceness 19 |
|---|---|---|
| `exact`: the mix's p99 in ms, with no refusals | 283, 241, 346 | 197, 343, 223 |
| `IN` lists: the mix's refusals | 0, 78, 58 | 31, 12, 41 |

That is within the noise, so nothing was built. It was also guessed that reading and parsing bodies at the light lane's priority was the cause. But beside the lists a node's async threads took 0.41 of a core, which is about what the mix takes alone,
and no such function stood out in a profile. Its heavy threads took 0.26, and the greedy client's process 0.39. A next try should put that client on other cores, and look for stalls of the async threads and not for their work.

**A third try.** The light line was made to refuse nothing while another client had a line in the heavy lane, which passes both tests. On two busy cores at 250 q/s, the mix's refusals beside `exact` went from 1,898 and 826 to 1,775 and 788,
and beside `IN` lists from 1,133 and 403 to 819 and 1,233. Beside `exact` they then came after 2.7 s instead of 0.2 s, so it was undone. The mix alone may have been too much for those cores.

**A fourth try, which was kept.** A lane's long computations take turns in slices of 3 ms, so that no more of them run than there are cores, and a piece needs no turn for its first slice. The light line also refuses nothing until it has stood while four windows of queries ended.
That removes both causes, but this time the old build refused none of the mix either, so the bug is not shown to be gone. The table has the mix's p99 in ms, of two alternating runs on three shared cores.

| Beside the mix | Before | Now |
|---|---|---|
| `exact`, at 100 q/s | 148, 150 | 149, 157 |
| `exact`, at 220 q/s | 291, 196 | 180, 143 |
| `IN` lists, at 100 q/s | 136, 372 | 147, 507 |
| `IN` lists, at 220 q/s | 771, 520 | 724, 134 |

**Tests.** In `crates/serving/src/admission/tests.rs`, `long_heavy_queries_are_not_replaced_while_light_ones_find_the_cores_full` and the next two, and one in `crates/query/src/admission/slices.rs`.

## A fault of the fix for memory

Once memory was counted by client, exports that held over half of it kept the same client's other queries with long filters from being planned, until their deadline. A model that tested the fix found that.
Planning now waits only for the client's queries in the same lane, within the limit of all lanes. `a_clients_exports_do_not_keep_its_other_queries_from_being_planned` in `crates/query/src/admission/memory.rs` shows it.

## The gate and the threads

Three more causes showed during the work on [H81](H81-costly-queries-keep-their-turns.md), once the greedy client had cores of its own.

| Cause | Fix | Test |
|---|---|---|
| A window that costly queries had narrowed let another client run one query at a time, and its short line then refused the rest | A client that runs less than half of what another does may take a spare place. Far cheaper queries share a place, in the window and in the line | `a_window_that_costly_queries_have_narrowed_has_room_for_many_cheap_ones` |
| Long queries from before a window narrowed filled its spare places too | No client counts for more than one window | `long_queries_from_before_a_window_narrowed_keep_no_other_client_out` |
| One client's long computations could take every thread of the heavy lane | They take at most three quarters | `test_one_clients_long_computations_leave_threads_for_anothers_heavy_query` |

**Cost.** While a window is full, each arrival and departure looks at all of the lane's clients.

**The measurement.** One client sent each of 14 kinds of costly query for 5 s on 200 connections, in one shape or in up to a hundred. They included `exact` and `IN` lists of 400,000 values. Another sent 30 or 100 light queries a second.
One or two nodes of a debug build had two cores of an otherwise idle machine. No light query failed in 210 runs. Their worst p99 was 1.6 s, and 24 ms beside `exact`.

On a machine so busy that the nodes got a tenth to a half of those cores, light queries still failed beside 8 kinds, and up to a fifth of them. Before, it was 11 kinds and up to three quarters, at a somewhat higher rate. None failed beside `exact` or the lists in either.
