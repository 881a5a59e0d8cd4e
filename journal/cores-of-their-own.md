# A verdict that does not depend on spare cores

## The problem

Eight full runs failed, mostly beside other work ([the list](checking-the-fixes.md#full-runs-that-failed)). One history failed for a reply that was 0.09 s late, and two for refusals as `overloaded`.
Those tests judge wrong answers, lateness and refusals together, and they ran beside 31 other workers, the Rust tests and Clippy. Some of the failures were never traced, since `scripts/together` deleted its logs.

Three special cases had grown around that. One test ran last and alone, ten modules were named as busy, and those and the Rust tests were kept to two thirds of the cores.

## The options

| Option | Verdict |
|---|---|
| Wider limits, or a second try | Refused. Both would hide the faults that the limits are for |
| Each history twice: beside the others without its bounds on time, and then alone with them | It needs a switch in three checkers, and adds 800 s of tests. Its gain is that starved processes meet other races, which the long runs must now find |
| The marked tests one after another | About 2,500 s |
| pytest's workers, each with an equal share of the cores | A worker takes its second unit before its first has ended, so the longest test would get a tail. And one share cannot fit both a test that sleeps and the large history |
| A marker that says how many cores a test needs, and a pytest of its own for each | Chosen. The marked tests ask for about 10,000 core seconds, which is 313 s on 32 cores. The longest takes 333 s |

## What moved where

No limit, deadline, rate or seed changed, and no assertion was removed. Each of these runs once, in the second phase, with all of its checks.
That phase selects `own_cores` and the first selects `not own_cores`, so no test can fall between them. The second fails if it finds no test.

| Tests | Cores | What depends on time |
|---|---|---|
| The history of a large table | 12 | Replies at most 2 s late, and at most 1% refused in good health. It had the whole machine before |
| The rest of `history/test_history.py` | 8 | The same |
| `history/test_full_hold.py`, `test_long_outage.py` | 4 | The same |
| The short run of `promises`, with its planted errors | 8 | Replies at most 10 s late, and the share of answers |
| `audit` | 4 | The share of answers |
| `faults/test_outages.py`, `test_partial.py`, `test_under_load.py` | 3 | Replies at most 2 s late, short deadlines, and a restart that may fail no query |
| `faults/test_cut_off.py`, `test_staleness.py`, `test_stale_index.py` | 2 | Replies at most 2 s late. They mostly sleep |
| `test_monitoring.py` | 4 | No alert may fire in good health |
| The large lake and the row fetch in `test_bench.py` | 4 | No query may be refused |
| The first three tests of `test_sharing.py` | 4 | Shares of CPU time, and heavy queries, which other programs starve (H145) |
| The stalled segment and H145 in `test_open_waits.py` | 3 | A deadline, and the share of one core |
| The two hung encoders in `test_prompts.py` | 3 | The error at a deadline of 300 or 500 ms |
| The groups by two lists in `test_aggregates.py`, the planning in `test_abandoned_work.py`, the held-up query in `client/test_batches.py`, and the slow queries in `test_on_call.py` | 3 | An answer, or one certain error, within 0.5 to 4 s |
| The groups at the limits in `test_long_waits.py`, the unpinned query in `changes/test_limited_catalogs.py`, and the expiring writer in `changes/test_heads.py` | 3 | Each once failed on a busy machine |

One workload follows from the cores. `test_one_clients_long_computations_leave_threads_for_anothers_heavy_query` sends 49 more queries than it has cores, which was 81 and is now 53.

No Rust test was moved, since a search found none with an upper bound on real time of under 59 s. Those that only compute now run at Linux's idle priority, with eight threads each and at most 20 at once.
So they take no core from a test with timers, and the list of busy modules went with the reserved third of the cores.

The first phase still has waits of 10 to 30 s for progress, and small queries with the default deadline of 5 s. A machine that is far too busy can fail those.

## Too few answers

The audit once found no violation while 22,718 of its 34,078 requests were refused. A refusal that is worth a retry breaks no promise, so a service that answered nothing under load would have passed.
A history, a run of `promises` and an audit now fail unless half of their requests were answered. Each has a test that plants such refusals.

A floor on the number of answers would need a value for each length of run. A bound on `overloaded` alone would miss other refusals.
Half is far below what the short runs reach on only three cores:

| Run | Answered |
|---|---|
| The short history | 88% of 7,564 |
| The large history | 89% |
| The full hold, beside three other tests | 83% |
| The long outage, likewise | 75% |
| `promises` | 81% of 425 |

Three [earlier audits](fault-testing.md), with 39 to 43%, and one long history, with 43%, would now fail. Such a run needs more cores or less load.

## What was checked

With the binary of bb048b95, every marked test passed on three cores, most of them beside another test. 
The first full run on 32 cores took 1,314 s, with the outside programs installed already: 181 s for the build, 659 s for the first phase and 470 s for the second. The target is 900 s.
It had three failures, each with a cause in the code. Two were seeds of the serving simulation ([taking-turns](taking-turns.md)), and a new test did not expect Trino's second commit, for its statistics.
