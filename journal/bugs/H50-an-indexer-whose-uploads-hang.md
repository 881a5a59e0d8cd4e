# H50: an indexer whose uploads hang keeps its work (fixed)

**Found by** a model tester, as a lead, and then shown with two indexers and a store that stalls one's writes to `objects/`.

**How it shows.** The stalled indexer's lease and claims are small writes, which succeed, so the other waits. After a commit of 140,000 rows of 512 dimensions, the index was behind for 72 s, and queries got `index_behind` in the last 2 s.
Small commits waited for 42 s, with no refusal. When such a stall ended after 33 s, the index was fresh 1 s later.

**Cause.** An upload gets 10 s and 2 s for each MB, so a part of 16 MB may hang for 44 s. That can happen three times in a row: in the indexer's worker, when its planner runs the failed task itself, and on the planner's second try.

**What was tried.** The planner stepped down after the first upload that had hung, once for each version, so that a failure of all indexers was still recorded.

| Rows in the commit | Behind for | With that change |
|---|---|---|
| 40,000 | 61 s | 29 s |
| 47,000 | 51 s | 33 s |
| 140,000 | 70 and 72 s | 81 s, with refusals |

These are single runs on a busy machine. In the last, the old planner's worker claimed the task again and hung once more. So the change missed the only case with refusals, and was dropped.

**What was weighed.**

- Keeping a worker from tasks for a while after a hung upload. A stall of the whole store would bench them all, and so slow the recovery from a far more common fault.
- Ending an upload after 10 s without progress. A proxy that buffers a body and passes it on slowly looks the same, and no upload through it would ever end.
- Taking an indexer for unfit once any upload is late. A large upload, or one bad connection in ten thousand, would move the planning and double all its running tasks.

**Fix.** A late upload only calls for a probe of a known size. While no probe gets through within 5 s, the indexer gives no sign of life for its lease or its claims, as with a hung `TMPDIR`, and leaves each new task to the others for 5 s.
It stops nothing, so when all hang alike, the first upload to end still counts. A probe that is late does not clear the doubt. In the first draft it did, and on paper two indexers on a store that takes 7 s for each upload ousted each other for ever.

With two indexers and debug builds on a busy machine, three commits of 10 rows were served within 11 s in all, and three of 60,000 rows within 19 s, their writing included.

**Test.** `tests/test_hung_uploads.py`. Its first form wanted a lone planner to step down, which gains nothing. It now wants a second indexer to serve each commit within the same 20 s.
