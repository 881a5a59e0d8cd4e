# Batches

## Problem

5,000 searches by example should cost at most half the CPU time and store reads of sending them one by one. On 3M rows, a single search takes
about 4.3 ms of CPU and one store request of 32 KB. About half of that time is the search of the index itself.

## Options

All figures are for 3M rows of 256 dimensions and scattered examples, on a machine that was heavily shared.

| Option | Outcome |
|---|---|
| Look the examples up together, sort the queries by example, and fetch the rows of 256 queries at once | 0.96 requests a query against 1.05, in one run. The guess that sorting alone would share reads was wrong: scattered examples lie in different episodes |
| Start all queries of four groups at once | Up to 4.4 requests a query. The calls queued, and the router of the time sent them on to nodes without a copy. Now 16 queries of a group search at once, and the router was changed too |
| Join bulk reads across gaps of 2 MiB | 0.14 requests a query, and 0.39 at the density of 10M rows. It reads 15 times the bytes, and the kernel's share of the CPU time grew from 20% to 32% |
| Rank cells and scan them for many queries in one pass | Not built. It is what halving the CPU time on a large table would take |

## Choice

The first and the third, which was later bounded (see [Bytes](#bytes)). A store charges for a request what about 30 ms of a core cost, and nothing for bytes within a region, so the wide reads pay
for themselves. They are limited to bulk work, whose reads in flight are bounded.

A query of a batch runs the ordinary code, and only its look-up of examples and its fetch of rows go through the group. If the shared fetch fails, each
query fetches alone. So one unreadable file fails only the queries that need it, and `allow_partial` works as in a search.

The CPU target is met on 100,000 rows (0.49 of the single searches' time) and missed on 3M (0.74 to 0.90). Beside 16 clients and not 32, single searches cost
7.3 ms and the ratio was 0.69. That flatters the batch, since idle threads make single searches dearer.

## Deadlines

A query's deadline used to count from the start of its group of 256, and a group gave up after 15 s in line behind the batch's other groups. So queries
failed that succeed alone. These are single runs of 1,024 prompts with a deadline of 2 s, on 1.25M rows and three threads of an overloaded machine.

| Change | Failed |
|---|---|
| None | 957 of 1,024 |
| The deadline counts from the query's own turn | 242 of 1,024, since 64 queries still share the threads |
| A late query also gets a second try, with one running for each core | 7 of the 518 that were answered in 40 s, on 0.6 cores |

A group now waits for its turn without a limit, and each line leaves when it is ready, so that a slow group does not look like a dead node.

Those last 7 still had company. The second try now runs while the rest of the batch waits, behind a read-write lock, and also follows a lack of memory or
a partial answer. Putting the late queries off to the end would need no lock, but a batch in which all are late would then be silent for longer than
clients wait. Of 256 random vectors with a deadline of 2 s on 3M rows, 2 failed even alone, at a load average of 200 on 32 cores. Bulk work yields to
everything else, so that is the limit of what a batch can promise.

## Bytes

With five examples a query, a batch read 4.1 MB a query against 0.07, since the gaps between its rows were just under the 2 MiB that were read across.
Looking all examples up together did not change that. The choice above counted only a store's price, and not the network or the memory of reads in flight.

Now a wave first joins as any query does, and then reads the narrowest gaps until its bytes have doubled. The new figures are single runs of a
development build on that overloaded machine. Each is a batch's share of what the same queries take one by one.

| Examples, on 3M rows | Requests: 2 MiB | doubling | Bytes: 2 MiB | doubling |
|---|--:|--:|--:|--:|
| 5,000, ten to an episode | 0.10 | 0.25 | 1.6 | 0.47 |
| 5,000 scattered | 0.13 | 0.61 | 15 | 1.2 |
| 1,500 scattered | 0.38 | 0.85 | 17 | 1.8 |
| Five a query | | 0.89 | About 60 | 1.2 |

So scattered examples no longer halve the requests. No rule can give both, since their rows lie hundreds of kilobytes apart.

## Near-duplicates

The recipe asks with `exact`, which gives each query a group of its own. Leaving that out kept the same rows, but took 60 s against 42 s for
10,000 rows, in one run each on the overloaded machine. It stays as it is.

## A batch against single queries

`bench/batch.py` sends searches by example as one batch, and one by one from 32 clients. The table has 3M rows of 256 dimensions and the reference
caches. Each figure is for one query, from one run of a development build on an overloaded machine, so compare CPU times only within a row.

```sh
bench/batch.py target/debug/lakepin --clients 32 --rows 3000000 --node-threads 3 --rounds 1    # and --per-episode 10, --examples 1500, --likes 5
```

| Queries | CPU ms: one by one | batch | Store requests: one by one | batch | KB read: one by one | batch |
|---|--:|--:|--:|--:|--:|--:|
| 5,000, ten to an episode | 11.0 | 7.9 | 1.29 | 0.33 | 64 | 30 |
| 5,000 scattered | 11.3 | 8.3 | 1.24 | 0.76 | 54 | 66 |
| 1,500 scattered, as sparse as 5,000 in 10M rows | 10.4 | 8.4 | 1.09 | 0.93 | 35 | 62 |
| 1,000 with five scattered examples each | 26.5 | 25.2 | 8.59 | 7.62 | 122 | 147 |

The target is half the store requests, and **only examples that lie close together meet it**. To save requests, bulk work reads the narrowest gaps between
rows, until that has doubled the bytes. Each query of a batch still searches the index by itself, so it saves little CPU time.
