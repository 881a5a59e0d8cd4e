# H373: hundreds of nodes collapse at 800 queries a second (open)

**Found by** a model's study of bb048b95, and again by [the benchmark of many nodes](../events-at-the-peak.md#many-nodes). All nodes shared 32 cores and one store process.

**What the counts show.** When the load began on nodes that had just become ready, 92% of the queries failed. Each answer cost 41 to 103 store reads, where a warm one takes about five, and 460 to 500 CPU ms.
Nodes logged that their access to the store failed, and that they could not warm up: 3,489 times on 500 nodes, and 23,454 times on 1,000. After a pause, the same 250 nodes bore the load with ingest.

**Cause, by inference.** Nodes that lack their copies send queries to the store, those reads crowd out the copies, and so the nodes stay cold. New segments seem to meet the same loop, since their bytes left the store 10 to 38 times. No run has tested this, such as one that waits for the copies first.

**Threads** grow with the collapse, in several pools at once. The most that were seen in the fullest node of a phase were 28 of the runtime, 17 for chores, 16 that read the cache, 10 for heavy queries and 46 of the kernel's io_uring workers. Each node had `--threads 1`, and could use a third of the cores.

**Tests.** It has none. The benchmark shows it on 250 nodes.

## Three loops are gone, and one is left

A model traced it on 100 nodes to stray calls and waits that started replicas, to hedges on cold nodes, and to homes without room. The rules of [one copy in each zone](../one-copy-a-zone.md) end those.
A sudden start now recovers within 10 s. While their shared cores have a quarter to spare, the nodes bear the loss of a tenth. **Once the cores are full, they still collapse.**

They then decline about 30 calls a query, while reads of the index hardly rise. So those are probably calls for rows, which was not shown. If no owner has a file's page map yet, `Chooser::possible_holder` tries every node of the route before it insists on an owner, and does so again a second later.
The next step is to count declines by their kind, and to try no stand-in while an owner lives. Treating a node that is only behind on a version as a holder did not help.

**Tests.** `a_node_that_has_declined_is_called_again_only_when_it_has_told_of_its_copy` and `calls_that_a_node_answers_keep_its_replica_and_start_none`. The open part has none.
