# A billion rows in a fleet's order, the second time

## The question

[The first run](billion-in-a-fleets-order.md) left four faults that no single machine shows: bursts (H621), failures without a zone (H454) and in its refill (H371), and a recall of 0.94 to 0.96 under a far filter (W793).
Each has had a fix since. Are they gone on the same table, machines and command? The plan is 50 minutes on 320 cores, or 270 core-hours.

    bench/run.py fleet_run build load check --indexer-memory 6GiB --cache-disk 23GB

## Predictions

They were written before the run.

| What | The first run | Predicted | Target |
|---|---|---|---|
| Failed in ten minutes | 0.03% | 0.01% | None |
| Their p99 | 1,818 ms | 800 | 400 |
| CPU ms a query | 81 | 85 | 30 |
| Failed without a zone | 19% | 10%, mostly refused | None |
| Failed in the refill | 7.0% | 3% | None |
| Recall of `anti-correlated` | 0.958 | 0.985 | 0.95 |
