# A billion rows in a fleet's order

## The question

Do a billion rows of 256 dimensions, which arrive as 6,667 interleaved streams, bear 800 queries and 200,000 new rows a second for ten minutes, with relabelling, compaction and expiry? Do they when a zone is killed and returns empty?
[The three earlier runs](billion-at-the-users-rates.md) had the easier order, and failed. One machine holds a twenty-fifth of the table, so it cannot show whether [H454](bugs/H454-a-lost-zone-at-a-billion-rows.md) and [H621](bugs/H621-bursts-on-a-billion-rows.md) are gone at this size.

The run was to wait until a lost zone passes on one machine. No query fails there now, in three runs of three. But the p99 was 534, 315 and 572 ms on a busy machine, where the target is 400, so that condition is met only in part.

The manual asks for disks of five times the index, which will have about 290 GB at the end. Machines have 23 GB for a cache, so that takes 63 query machines, and the limit of 192 cores gives each three.
With 84 store machines of one core, three indexers of 8, three writers of 4 and a driver of 8, that is about 320 cores. The plan is 50 minutes, or 270 core-hours. The script was rehearsed on one machine, and on [110 machines](recall-at-768-dimensions.md).

    bench/run.py fleet_run build load check --indexer-memory 6GiB --cache-disk 23GB

## Predictions

They were written before the run.

| What | The last run, episode after episode | Predicted | Target |
|---|---|---|---|
| CPU ms a query, with ingest | 71 | 80 | 30 |
| Failed in ten minutes | 1.7% | 0.1% | None |
| Their p99 | None | 900 ms | 400 |
| Failed without a zone | 59% | 3% | None |
| The lowest recall of a kind | 0.963 | 0.965 | 0.95 |
| Commit to searchable, p99 | 45 s | 20 s | 10 |
