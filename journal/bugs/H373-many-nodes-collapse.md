# H373: hundreds of nodes collapsed, and still bear an overload badly (open)

**Found by** a model's study of bb048b95, and again by [the benchmark of many nodes](../events-at-the-peak.md#many-nodes). All nodes shared 32 cores and one store process.

**What the counts show.** When the load began on nodes that had just become ready, 92% of the queries failed. Each answer cost 41 to 103 store reads, where a warm one takes about five, and 460 to 500 CPU ms.
Nodes logged that their access to the store failed, and that they could not warm up: 3,489 times on 500 nodes, and 23,454 times on 1,000. After a pause, the same 250 nodes bore the load with ingest.

**Cause, by inference.** Nodes that lack their copies send queries to the store, those reads crowd out the copies, and so the nodes stay cold. New segments seem to meet the same loop, since their bytes left the store 10 to 38 times. No run has tested this, such as one that waits for the copies first.

**Threads** grow with the collapse, in several pools at once. The most that were seen in the fullest node of a phase were 28 of the runtime, 17 for chores, 16 that read the cache, 10 for heavy queries and 46 of the kernel's io_uring workers. Each node had `--threads 1`, and could use a third of the cores.

## Three loops are gone, and one is left

A model traced it on 100 nodes to stray calls and waits that started replicas, to hedges on cold nodes, and to homes without room. The rules of [one copy in each zone](../one-copy-a-zone.md) end those.
A sudden start now recovers within 10 s. While their shared cores have a quarter to spare, the nodes bear the loss of a tenth. **Once the cores are full, they still collapse.**

They then declined about 30 calls a query.

## The declined calls, and what is left

A log of every call showed that 11,549 of 12,829 declines were scans, and not calls for rows. About 45 nodes outside the home made nearly all of them. They had owned parts while the cluster started, and routes still listed them as warm. So each lost owner was replaced by one of those.
Now a node that the home has left behind is not tried beside a holder, unless some node is joining. At 90 queries a second, the declines after the kill fell from about 600 a second to 32, and the p99 from 840 ms to 510. Dropping only the nodes that had been joining gained nothing.
Trying no former owner at all beside a holder lost queries in the simulation, where former owners share a busy segment.

**The collapse remains.** At 150 queries a second, 14% failed after the kill, from when the home changed. They declined 2,100 calls a second then, which was not traced. At 300, before that fix, 88% failed without any kill.
Nearly all died at their deadline, and almost none was refused. Each of 100 coordinators had 3 queries a second and a window of about 17, which is their whole deadline's worth. So a node that is called has to refuse, or the coordinators have to share one limit.

**Tests.** `a_node_that_has_declined_is_called_again_only_when_it_has_told_of_its_copy`, `calls_that_a_node_answers_keep_its_replica_and_start_none` and `no_node_that_the_home_has_left_behind_is_called_beside_an_owner`.

## The collapse is gone, and answers in an overload are still late

Those declines were late or refused calls that were repeated on former owners. That has ended, and [full nodes now refuse](../full-nodes-refuse.md). With cores to spare, [252 and 1,008 nodes](../a-thousand-nodes.md) bear 800 queries a second.

These are single runs of 100 nodes that shared four cores, on 2,000 segments under ingest. Their peak was 100 to 170 queries a second, by what else the machine did. No answer was checked.

| 250 queries a second, from the sixth second | Answers a second | Their median | The failures | In the 6 s after, at 100 a second |
|---|---|---|---|---|
| Before | 6 | 3 s | Missed deadlines, after 5 s | 89% failed |
| Now, with the trial below | 60 | 1 s | Refusals, after 0.5 s at the median | 0.7% failed |

At 180 queries a second and without that trial, 124 were answered, with a median of 1.4 s, and all failures were refusals.
The study's own script, with six cores in place of eight and 60 queries a second, still fails. Two zones then have one core each, and 3.7% of the queries failed after the kill, nearly all as refusals. It allows 2%.

**Tried.** A turn's pace could [include the time until its task wakes](../../experiments/pace-of-turns.patch). That shortened the searches' waits from about 90 to 57 ms, at another rate. But 24 nodes without a zone then refused 14% in one run, at 86% of their caps. So it was not kept.

**What is left.**

- Where nodes share their cores, a refused query has already cost its coordinator several ms and many calls, and the nodes that hold the table get no more of the cores than the others. So fewer queries are answered than at the peak, and few within 400 ms. A coordinator could refuse its next queries at once after several were refused. That was not built.
- No node refuses the calls of heavy queries, which wait in line for half of their deadline.
- On 1,008 nodes, new bytes left the store 3.2 times, where the target is three.

**Tests.** `most_of_the_peak_is_answered_in_time_also_with_hundreds_of_coordinators`, `a_call_that_is_late_or_refused_is_repeated_on_no_former_owner`, and those in `admission/intake.rs`.
`among_many_nodes_heavy_queries_that_cannot_start_in_time_are_refused_at_once` is expected to fail. No test shows the other two, since the simulation's coordinators cost nothing.
