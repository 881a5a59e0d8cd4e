# H73: many indexers overwhelm a slow store

**Found by** the run on ten billion rows. A model tester later showed that sixteen indexers are enough.

**How it shows.** With 720 to 1,200 builds at once, all reads gathered at the slowest store. They timed out and were sent again, its useful output fell to 7 MB a second, and tasks failed after 15 s.
On one machine, sixteen indexers finished nothing in 75 s on a store of 20 MB/s, and the planner changed up to 29 times.

**Cause.** Only a 429 or a 503 slowed an indexer down, and a store that is merely slow sends neither. The first fix gave each task a window for its data files, which shrank when a read timed out after 3 s.
But a claim or a lease dies after 1 s, and an upload seems to hang after 5 s. So indexers took their own queue at the store for death, and repeated each other's work. Delete files, index objects and uploads had no window at all.

**Fix.** All of a task's reads and uploads go through [a window that the store's delay steers](../one-window-a-store.md). Signs of life pass it, and a request's timers start when it is sent. `ReadWindow` and its constants are gone.

**Twins.** The sandbox's writers and scanners use the same window. Query nodes do not, since their reads are already limited by admission and by the ration for copies.

**Tests.** `test_sixteen_indexers_on_a_capped_store_read_the_table_once` counts planners, failed tasks and bytes. `test_an_indexer_sends_less_to_a_store_that_answers_too_late` now passes for delete files too, where it was expected to fail.
`storage/window/simulation.rs` runs up to 250 processes on one capped store.

**What is left** is listed [with the design](../one-window-a-store.md#limits).

## The probes

In one full run of the tests, the sixteen indexers became planner 26 times and logged that uploads hang. Beside other tests on four cores that repeated: 30 planners, 46 failed probes, and no end within 240 s.

**Cause.** An upload that lasts 2 s calls for a [probe](H50-an-indexer-whose-uploads-hang.md), which passes the windows, and had 1 MiB. Sixteen of those every 2 s ask for 8 of the test store's 10 MB/s, so they slowed the uploads that had called for them.
A probe that then took 5 s made its indexer give up its lease and its claims. The first did so 13 s into the run, and the planner changed 3 s later.

**Fix.** A probe has 16 KiB. That is still a dozen packets of the full size, which is what it is to test. It no longer measures the rate, which on a shared store says nothing about this indexer. An upload that is too slow fails by its own time limit, and its task goes to another.

**Test.** `test_the_probes_of_slow_uploads_add_little_to_the_stores_load` fails without the fix. The test of sixteen indexers no longer expects to fail.

## One slow key

The second run on ten billion rows ended because [one machine among a store's many was slow](../ten-billion-again.md#what-it-showed), and 837 builds failed. The failure spread in four ways.

| Cause | Fix |
|---|---|
| One file that failed ended its build | The build leaves [a hole](../holes.md), and the next try reads only that |
| One task that failed ended all tasks of its version | It is tried again while the others run, unless most fail too |
| One task's stalled reads filled the window, and after 15 s all that waited behind them failed | After its first timeout a task reads through a window of its own. One for each task from the start would multiply the first requests of a crowd |
| One upload that failed cost its task | It is tried again for as long as the task has worked, unless the probes hang too |

**Cost.** If the store fails for every task of a large first indexing, the planner reports that only once half of them have failed. The log shows each failure at once.

**Tests.** The first two tests of `tests/test_kept_work.py` fail without the fix, and `a_task_whose_files_all_stall_fails_no_other_and_leaves_it_most_of_the_store` covers the window. The uploads have no test of their own, and the run was not repeated.

**What is left.** An upload to a slow key keeps its turn in the shared window, and a build that waits for a slow key keeps its core.
