# Ten billion rows again

## The question

[The first attempt](ten-billion.md) spent its budget on collapsing stores, and answered no vector query with a directory. These questions are still open, and one machine holds a 250th of the table:

1. Does the first indexing of 10 billion rows of 64 dimensions, in 25 million files, finish with no help by hand, now that [indexers share a window](one-window-a-store.md) for each store?
2. Is the directory of cells built at that size, and does each kind of query keep a recall of 0.95?
3. What does a query cost there? That gives the exponent on which the arithmetic for 30 billion rows rests.
4. Do the nodes bear 800 queries and 200,000 new rows a second, and then the loss of a zone?

[A billion rows](billion-at-the-users-rates.md) missed their targets twice, so the fourth answer is probably no. The first three do not depend on it.

The disks set the smallest cluster. The table and its index take 4 TB, which is 180 store machines of one core. Two copies of the index take 102 query machines, and each needs the 20 GB of memory that come with 5 cores.
With three indexers of 8 cores, three writers of 4 and a driver of 8, that is 734 cores. The plan is 50 minutes, or about 610 core-hours. The nodes' disks hold 2.3 times the index, where the manual asks for three.

## Predictions

They were written before the run.

| What | Predicted | Target |
|---|---|---|
| Writing, the first indexing and the directory | 8, 8 and 8 minutes, with no help | No help |
| CPU ms a query, without and with ingest | 170 and 200 | |
| 800 queries a second with ingest | Under 1% fail, with a p99 of 1.5 s | None fails, and 400 ms |
| The same without a zone | A fifth fail | |
| The lowest recall of a kind | 0.96 | 0.95 |
| Commit to searchable, p99 | 20 s | 10 s |
