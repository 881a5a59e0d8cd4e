# Tests that failed by chance

## The problem

Four full runs in a row each failed on one or two tests that usually pass. The previous release had rarely done so.

## How they were looked for

A model ran the test files that had changed since that release, and most others, on ten or nine workers and six cores. That is more crowded than a full run. It also read the new tests for races.

| Run | Tests | Failures by chance |
|---|---|---|
| The changed files | 1,241 | None |
| Most other files | 756 | None |
| Those on handovers, versions and kept names, again | 146 | None |
| The tests on own cores that record histories or cut nodes off, five at once | 180 | One |
| The newest files, four times | 59 | None |

So load was not the cause. Both tests below had been made wrong by a change of the product, and still passed most of the time.

## The causes

| Test | Cause | Fix |
|---|---|---|
| The node that the store refuses, in `test_handover.py`, and that file's fixture | They waited until a query called all five nodes. Since [the sides](taking-turns.md), a light query calls three. Of 600 queries on a settled or restarted cluster, none called five. It happened only while second owners were cold, or when a queue turned calls aside, so the test failed in the quiet end of a run. Its bound of four nodes had also stopped showing anything | They count with a ranking of 200 rows, which calls every first owner |
| The short run of `promises` | One request of the kind `within` in 18 had both `distinct_by` and `group_by`, which is refused since [W229](bugs/W229-fields-that-were-ignored.md). The checker took that for an untrue error | Such a request leaves out `distinct_by` |
| The history of the large table | Most likely its checker, which counted one missed row many times | [B400](bugs/B400-one-missed-row-failed-a-history.md) |
| The two followers, in `test_since.py` | Each round adds a second row for five keys of the round before. The command asks once a second, and when it passed over a round, both rows of those keys were rightly new | The test waits for the command's output after each round |

No other test needs a light query to call all nodes. The requests of `promises`, `history` and `audit` were held against every rule in `api/pairs.rs` by reading, and break no other.

A test that expects the simulation to miss with one random stream in a thousand was a third kind. Each change of a policy drew other streams, so it failed after ten minutes of searching. [H74](bugs/H74-three-schedules-miss-their-bounds.md) says why it is gone.

## A test that judged lateness on shared cores

In a later full run, the six starting nodes of `test_placement.py` did not take 85% of a copy from each other. A loop of that start gave these shares, on a debug build.

| Cores | Starts | Under 0.85 | Lowest |
|---|---|---|---|
| Two, with no busy loop | 12 | None | 0.94 |
| Two, beside ten busy loops | 8 | None | 0.94 |
| One, beside twenty busy loops | 54 | 2 | 0.79 |

**Cause.** In all 54 starts, each object of over 10 kB that left the store twice did so because its first owner said that it lacked the object and was not about to copy it. A node says so of a table that it has not opened 2 s after its start (`is_stuck`), so that a node which cannot start holds up nobody. In the start that was read line by line, those answers began 2.15 s after the first node's start, and came from nodes that had not begun to copy. The test therefore rests on a deadline. It now runs on cores of its own, with the same bounds. A model that had not written this change agreed, and noted that nothing now tests a start on crowded cores.

**Wrong guesses.** No question to a first owner had timed out. Letting a plan for other members than today's rule nothing out changed nothing: 4 of 54 starts were still under 0.85.

**What is left.** The 2 s count from the node's start, and include the wait for the members to settle, which may take 10 s. So in a large cluster that starts as a whole, many nodes may say this. That is a lead for [H373](bugs/H373-many-nodes-collapse.md), and has not been tested.

## The length of a run

A full run took 22 to 24 minutes, and should take 15. Its shared phase was the sum of the workers' waits: 20,000 s on 32 workers, which used 15 cores.

| Option | Verdict |
|---|---|
| Five workers for four cores, and the two modules of 430 and 500 s dealt out test by test | Chosen. By arithmetic the phase falls from 680 s to about 540 s. Its first run shared the machine with other work, at a load of up to 390, and no test failed by chance |
| Cheaper set-ups | A profile of 45 s showed no place with more than a few percent, apart from Python itself |
| A quicker check of the history of 490 s | It would gain under 30 s. The history must outlast five minutes, and the other tests on own cores need 394 s of all 32 |
| That history on reserved cores beside the shared phase | It would gain about 85 s, but would share the disk with 40 clusters while it judges lateness. Not done |

The tests and the build need 19,000 s of CPU time, and the second phase holds 12,600 core seconds of which it uses a fifth. Fifteen minutes therefore need fewer tests, or histories that share cores.
