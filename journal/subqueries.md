# Subqueries of another table

Labels arrive after the frames, in a table of their own. A client had to send their keys as an `IN` list, which for 138,164 keys took about 200 CPU ms a query, against 16 for a column. A list of 600,000 was refused.
The aim was `column IN (SELECT …)` up to 10M keys, and at most twice a column's cost once a subquery of 100,000 keys is repeated.

Only the chosen option of each row was built. The others were ruled out by the arithmetic beside them.

| Question | Chosen | Ruled out |
|---|---|---|
| How keys are held | Pages of 1 MiB before packing. A number takes the bytes of its distance from the page's least | The filter's own ranges take 64 bytes a key, so 640 MB for 10M |
| Where they are kept | Each page is an entry of the memory cache, and a list in use is charged to queries | One entry: it must fit a shard of 64 MiB or so. Holding them in the queries' memory between queries could refuse large answers |
| How a node gets them | A call names a digest and a holder, and the node fetches what it lacks | Sending them with a retry would have touched the routing of every round |
| What names them | A digest of the keys | A digest of the question would drop every segment's matching rows at each commit of the labels |
| Mixed types | The selected values become keys of the outer column. An integer that meets floats is cast key by key | Ranges of equal keys, as literals have, need two keys each |
| Parsing | One token stands for the subquery's text, which is bound once its table is known | The parser's own subqueries take kilobytes for each part, which was bug H9 |
| Binding without I/O | A filter with an open subquery is refused, and is bound again with the result | A placeholder that a caller could forget to fill would have been a wrong answer |

A batch reads its queries once beforehand, if their JSON holds `from`, since the `resume` in its header must already name every side.

## Figures

[The docs](../docs/feature-speed.md#subqueries-and-aggregates) have the table. On 10M frames, a repeated subquery costs 0.9 to 1.4 times a label in a count, and 1.1 times in a vector search by episodes.

**The miss:** with 100,000 single frames that are scattered over the table, a vector search takes 2.9 times what it does under a label of whole episodes with as many rows.
The cause is the scatter and not the subquery. The search scanned 14,176 cells, against 446 under the label, and 17,802 under `frame_id % 100 = 0`, which took at least as long. On the reviews, whose labels are scattered too, the factor is 1.1.

A result of 10M integers took 2.1 CPU s the first time, on three nodes together, and no node's peak memory passed 380 MB.

## What is left

- Every node that takes part fetches the whole list, although its segments may overlap few pages. On hundreds of nodes, the first query on a large result would be limited by its coordinator's network. That was not run.
- `NOT IN` and a function of the outer column rule out no segment or cell beforehand.
- The sampler of recall leaves out queries that have a subquery.
