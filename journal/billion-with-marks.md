# A billion rows with marks, ingest and a lost zone

## The question

Do 32 nodes of 4 cores answer 800 queries a second on a billion rows of 256 dimensions, for ten minutes in which 200,000 rows a second arrive, and then through the loss of a zone?
One machine cannot tell. The table takes 1 TB, the marks have never been built above 100M rows, and the p99 comes from rounds that wait for the slowest of 32 machines.

The smallest cluster that answers it has 228 cores: the 32 query machines, 72 store machines of one core for their disks, three machines of 8 cores that write and index, and a driver.
The plan is 45 minutes, or about 170 core-hours. Every step was rehearsed on one machine first.

## Predictions

These were made before the run, from the code and from a directory of a billion rows in one process.

| What | Predicted | Target |
|---|---|---|
| CPU a query | 55 to 60 ms, or 35 to 40 if the cells that are scanned can be halved | 25 |
| p99 | 300 to 500 ms, set by prompts and by hosts that take time from a node | 200 |
| Lowest recall of a kind | 0.96, for `prompt` and `anti-correlated` | 0.95 |
| Commit to searchable, p99 | 10 to 15 s | 10 |
| The directory | 10M entries and 123M marks in six stripes, 10.5 GB, built in 3.5 minutes | |
