# The user's rates on one machine

The commits bb048b95 and e384f025 ran alternately, three times each, on 32 cores that did nothing else. Both were built as `scripts/release` does, and the newer one's sandbox drove both. The table and the disk caches lay in memory.

```sh
bench/reference.py BINARY --data /dev/shm/data --rows 20000000 --nodes 4 --indexers 2 --stores 3 --cores 10-31 --rate 800 --ingest 200000 --upkeep --warm-up 15 --seconds 40 --cache-scale 2 --check 20
```

A dash means that too many queries failed for that figure. The host disturbed the old commit's second run so much that it says little about the code.

| | bb048b95 | e384f025 | Target |
|---|---|---|---|
| CPU seconds that the host withheld | 2, 1,788, 105 | 1, 22, 59 | |
| Failed, of 32,102 queries | 0, 22,654, 684 | 0, 0, 0 | None |
| Median, ms | 126, –, 131 | 115, 118, 115 | |
| p99, ms | 283, –, – | 152, 231, 156 | 200: missed once |
| CPU ms a query | 16.0, 31.9, 16.3 | 12.3, 13.9, 12.3 | 8: missed |
| The indexers' CPU seconds | 385, 467, 383 | 179, 185, 180 | 200 |
| Commit to searchable, p99, s | 6.6, 22.7, 12.7 | 5.3, 5.3, 6.1 | 10 |
| Checked answers, none of them wrong | 309, 106, 298 | 309, 309, 309 | |
| The lowest recall of a kind | 0.989, 0.983, 0.989 | 0.987, 0.984, 0.984 | 0.95 |

The p99 of 231 ms comes from about nine seconds, from the 25th on, whose worst had 434 ms. That was not traced.

## Forty million rows

```sh
bench/sizes.py BINARY --data /dev/shm/data --rows 40000000 --max-segment-rows 2000000 --cores 6-29 --nodes 4 --node-threads 6 --cache-scale 1.4 --rate 800 --settle 20 --warm-up 10 --seconds 15 --check 0 --kind
```

Each commit ran once, the newer first, and no answer was checked. A query took 9.3 CPU ms where the older took 11.3, and the target is 4.5. The p99 was 141 and 145 ms, and no query failed.
A study had measured 9.3 for bb048b95 on another day, so only figures of one machine can be compared.
