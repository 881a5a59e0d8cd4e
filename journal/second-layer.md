# Which rows are worth their second layer

## The problem

At a billion rows on 32 nodes, a query of the mix read the second layer about 620 times, and needs about 15 rows in the end. Each node refined its own best eleven rows,
because the directory's guess of the last hit had to be loose: a guess that proved too strict cost the whole scan again. It allowed six to thirty times the hits.

The machines take back page cache that lies idle, so most of those reads went to the disk. With their waves and the scans that start again after each, they were about 30% of a node's profile.
I first took the misses for a fault of our own eviction. The page cache fell from 8 GB to 2 on an idle node that made no such call.

All figures are from virtual machines of 4 cores whose hosts are shared, without link-time optimisation. Each is one run of 256 queries of a kind, and recall is against a search
of all entries and at least 16,000 cells. CPU ms are those of the scans on the callees. A call costs about 0.3 ms more, outside that.

## Two rounds

The first scan read signs alone. The best eleven estimates of all nodes gave a *bar*, and a second scan refined the rows whose floors lay under it, and took further cells if the stopping rule asked for them.

| The bar lies this share of a margin above the last estimate | Typical: recall, CPU ms | A new frame | A prompt | Reads a query |
|---|---|---|---|---|
| 0 | 0.975, 21.5 | 0.978, 9.8 | 0.931, 14.9 | 68 |
| 0.2 | 0.983, 22.2 | 0.989, 11.0 | 0.946, 16.5 | 125 |
| 0.4, which was kept | 0.988, 25.6 | 0.994, 12.7 | 0.952, 21.5 | About 200 |
| 0.6 | 0.990, 30.6 | 0.995, 14.4 | 0.962, 34.9 | 242 |
| One round with no bar and no guess | 0.988, 38.5 | 0.995, 39.0 | 0.958, 63.1 | 1,100 |

Reads fell by two thirds, but the mix took about as long as before: 58 to 65 CPU ms, against 62 with link-time optimisation. Every query now made a second round, which is 55 to 62 calls for its cells in place of 32 to 45.
On these machines a call costs as much as twenty reads of the disk. Commit `302ab26` has this design.

## One round, under a guess that may be wrong

The signs' estimates make a wrong guess cheap, since only the few cells under the new bar are scanned again. So the guess can be the directory's plain expectation, with no allowance.
The directory had meanwhile learned how many rows of a cell have a label, which brought that expectation closer.

| Added to the guess, in deviations of a row from its cell | Typical: calls, CPU ms | A new frame | A broad filter | A prompt |
|---|---|---|---|---|
| No guess: two rounds | 60, 19.8 | 54, 11.0 | 52, 11.4 | 62, 23.8 |
| -0.4 | 53, 19.0 | 34, 12.4 | 35, 11.5 | 46, 24.7 |
| 0, which was kept | 40, 16.6 | 33, 13.0 | 33, 12.4 | 44, 25.5 |
| 0.3 | 37, 16.9 | 34, 14.7 | 33, 13.6 | 43, 28.5 |
| 1 | 35, 21.7 | 33, 19.8 | 33, 19.0 | 43, 40.8 |

Recall moved by 0.003 at most. The mix went from 53 to 46 CPU ms at 800 queries a second, and its p99 from about 430 to 263 ms. The earlier run also had sampled recall on, so that overstates this change's own gain.

Tables under 200M rows have few holders, each of which soon finds a good cut alone. They use no bar. That threshold was reasoned and not measured.

## Not built

- **A pilot on a quarter of the nodes,** whose result is the bar of the others. Hits would then depend on which node holds which segment.
- **A bar from each node's own best row.** By arithmetic it saves fewer calls than the guess, and always needs the second round.
- **Both owners of a segment kept warm, in pairs,** which would halve the calls of a round and let a query pass over a slow node. The signs would take 2.5 of the 3 GB of memory, and the reference
  disk does not hold both copies.

## Prompts

Prompts had reached 0.943 to 0.957 against a full scan. Each setting alone, from 0.952:

| Change | Recall | Cost |
|---|---|---|
| A margin of 3.3 deviations for the signs, in place of 2.3 | 0.955 | More reads |
| Wider bounds before the true vectors are read | 0.958 | A quarter more files are read |
| A fifth of the directory's allowed loss | 0.964 | 1.8 times the entries |
| A sixth of the scan's allowed loss | 0.964 | 2.8 times the cells |

So the signs, which I had suspected, lose little. The directory now reads all entries for such a query, and the scan allows it 2.5% in place of 6%. Together that gave 0.972.

Allowing ordinary queries 12% saved a third of a typical query's cells and only 3 of its CPU ms, at a recall of 0.986 for 0.991. It was not kept: where the model of the gaps is exact, it would miss the promise.

## Smaller changes

These were not timed alone. The figures are their shares of a node's profile before and after.

| Change | Before | After |
|---|---|---|
| A cell's rows are tested against the kept rows of the whole filter of labels, and no plan is made | 0.9% for plans, and 1,430 look-ups a query | Under 0.3%, and 1,050 |
| An extent of the disk cache is found from its offset | 0.7 to 1.4% | 0.45% |
| Freed pages are kept for a minute | Faults of huge pages took 3 to 5% | Under 1% |
| A stripe is asked on either owner, by its delay and its copies | The busiest node had 1.4 to 1.5 times the mean | No clear change |

Asking up to three segments for a key, without the runs, changed nothing: the bounds of a key leave more segments than that.

## What a slow host sets off

With 16 GB of disk, some runs with no fault had a p99 of 2 s and a few failures, while nodes copied segments. The likely chain is that a host pauses a machine, coordinators insist on second owners
that lack the copy, and each of those reads 460 MB with 160 MB under way from one store machine of one core. A second owner now copies only once the calls have lasted as long as the copy takes, and
reads 64 MB of one object at once. Delaying the further stand-ins too broke seed 9496 of the simulation. The two changes were not timed alone, and one later warm-up at 16 GB still failed 242 queries.

Anti-correlated filters had 0.978 against the stricter search, but 0.955 against a full scan of 76 answers. Halving the directory's allowed loss gave 0.982 against the former, and a longer head 0.981.
The first was kept, with a smaller step of the second. Another full scan of 26 answers gave 0.958. So something that the stricter search also misses may remain.
