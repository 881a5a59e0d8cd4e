# H48: an indexer hung, since scans held all the threads that their reads needed

**Found by** a model tester of the operator's tools.

**How it showed.** Twelve local tables each got 300 equality delete files while the indexer was stopped. In three of four runs it then idled with about 540 threads, and every table stayed behind.

**Cause.** A scan's decoder kept one of the runtime's 512 blocking threads while it waited for its reads, and a local read needs another. An earlier fix, for a lower limit under `ulimit` ([H8](H8-work-aborts-a-node.md)), had only raised the number.

**Fix.** A decoder has a thread of its own, so no number of scans can exhaust the pool. It starts only when the first bytes have arrived, so small files that wait for the store hold none. If the system refuses a thread, the scan fails and is tried again.

A pool for local reads would have left name lookups and the parsing of footers in the same trap. One bound on all scans would let a table whose store stalls stop the others.

**Twins.** These other threads wait for async work, and none can take a whole pool:

| Who waits | Why it is safe |
|---|---|
| An indexer's tasks | Their runtimes have no practical limit on threads, and admission bounds the tasks |
| A node's streams of huge pages and unmapped chunks | A lane has at most 24, and at least 48 threads |
| The `search` command's reader of a batch | There is one |
| Loading the AWS settings | It reads its files on the same thread |

Calls to Hive, the disk cache's reads, parsers and `block_in_place` wait for nothing of the runtime's.

**Cost.** A scan starts one thread, which was not measured.

**Test.** `waiting_scans_leave_the_blocking_threads_to_others` in `crates/pages/tests/pages/faults.rs`.
