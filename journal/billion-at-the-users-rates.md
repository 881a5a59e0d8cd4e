# A billion rows at the user's rates

## The question

Do 32 nodes of 4 cores, in three zones, answer 800 queries a second on a billion rows of 256 dimensions, for ten minutes with 200,000 new rows a second, relabelling, compaction and expiry? Do they when a zone is killed and returns empty? If not, where does the time go?
One machine holds a twenty-fifth of that table. It cannot show what a query costs when it calls 17 machines whose caches lie mostly on disk, nor how long it waits for the slowest of them.

The smallest cluster that answers it has 252 cores: the 32 query machines, 80 store machines of one core for their disks, three indexers of 8 cores, three writers of 4, and a driver of 8.
`bench/fleet_run.py` takes every step unattended, and was rehearsed on one machine. The plan is 42 minutes, or about 175 core-hours.

The run was meant to wait until a query cost half of what it did. It costs three quarters. But the profile on one machine is flat, and this run is to show which costs matter at the full size.

## Predictions

They were written before the first run, for commit a1f476e9.

| What | [The last run](billion-with-marks.md) | Predicted | Target |
|---|---|---|---|
| Writing the table | 28 minutes | 5 | |
| The first indexing, and the directory | 238 and 230 s | 200 and 200 s | |
| CPU ms a query, without and with ingest | 88 and 124 | 60 and 70 | 30 |
| The peak rate without ingest | Under 800 | 1,000 | |
| p99 at 800 a second with ingest | Not reached | 400 to 600 ms, and none fails | 200 |
| The same without a zone | 37% failed at 400 a second | A tenth fail | None |
| The lowest recall of a kind | 0.965 | 0.96 | 0.95 |
| Commit to searchable, p99 | 11.2 s | 10 s | 10 |
