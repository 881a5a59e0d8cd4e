# One directory of cells for the whole table

## The problem

On a billion rows and 128 cores, release 0.2.0 spent 1,600 CPU ms on a query of the reference mix, and a quarter of the queries failed at 40 a second.
Release 0.1.0, which had no directory, spent 355. Each of 24 runs searched [its own overview](overview.md), afresh in every round and with no shared cut.
Each visited segment then matched the filter over all its 2M rows, for the sake of one or two cells. Tests on 2M rows had shown neither cost.

[An earlier directory](cell-directory.md) had lost because it grouped each segment's cells alone. Cells of one scene must meet in one group, whenever they arrived.

## The prototype

A prototype searched generated entries on one stripe, with no cells, calls or rows. A field gives its CPU ms, the cells that it chose, and the recall.

| Query | 1B rows, 256 dimensions | 30B rows, 768 dimensions |
|---|---|---|
| Typical | 5.1 / 7,300 / 0.993 | 47 / 36,000 / 0.995 |
| A new frame | 5.5 / 1,500 / 1.000 | 47 / 2,200 / 0.997 |
| A prompt | 11 / 16,000 / 0.997 | 196 / 74,000 / 0.981 |

In it, prefetching gained 2.6 times and huge pages 1.5 times. A second layer cut the cells 2 to 6 times. Entering a cell in two groups lost, and so did
opening only the nearest regions. Stop settings that were chosen by hand for each kind did not carry over to new queries.

[The product](../docs/cell-directory.md) differs in three ways. Stripes stop alone, so the directory takes one round and not six. Codes use all dimensions
and not 256 principal axes, so the prototype's figures for 768 dimensions do not hold for it. The coordinator judges by the rows that it has seen.
[A later entry](directory-speed.md) adds the principal axes, and finds where prompts lost their hits.

## At a billion rows

The table had 1,004,800,000 generated rows in 503 segments, on 32 virtual machines of 4 cores. Each line is one run of the mix, and includes the lines above it.

| Design | Queries a second | CPU ms | p99 ms | Failed |
|---|---|---|---|---|
| An overview for each run | 40 | 1,600 (at 30 a second) | | 25% |
| One stripe of 4.7 GB on every node, and the old disk cache | 100 | 281 | | Many |
| Four stripes, resident signs, disk waves, 16 entries scored at once | 800 | 63 | 421 | None |
| Sets combined in place, link-time optimisation, a looser stop | 800 | 58 | 410 | None |
| Thin cells listed generously, and 20 GB of disk cache in place of 16 | 800 | 52 to 54 | 290 to 312 | None |
| The probes that are described below, after ingest had added 4% more rows | 800 | 66 | 410 to 469 | None |

The code of the line before the last took 61 and 64 ms in two later runs, so much of the last rise may have come from the table's state or from the shared hosts.

One stripe failed because the directory and two copies of the segments did not fit a node's disk, and every node read its copies again and again.

The directory takes about 30% of a node's profile and the kernel 23%. The rest is flat. On these machines a random line of memory takes 250 to 380 ns, and a
call about 0.2 ms, so a scan that visits all 32 nodes costs as much as 4,000 typical cells. That is why rounds matter more than cells.

## Tuning the stop

Recall here is against the same search with far stricter settings, for 128 to 320 queries of a kind.

| Change | Effect |
|---|---|
| Allowing 6% of the hits to be missed, in place of 3% | Typical queries scanned 5,400 cells in place of 8,000, at a recall of 0.994 in place of 0.999 |
| Allowing 10% | Anti-correlated filters fell to 0.974, so it stayed at 6% |
| A longer list, a longer head and a looser first ceiling | Typical queries took 1.0 rounds of the directory in place of 1.3, and 1.5 scans in place of 2.1. Whole cells cost up to twice as much, so only thin cells get this |
| Dropping the directory's test of its best cells | 30% fewer entries, but prompts fell from 0.981 to 0.970 |
| A first scan of 96 cells in place of 256 | New frames fell from 0.996 to 0.983, and typical queries took more rounds |
| Keeping freed memory for two minutes | A quarter of the page faults, and no clear gain in CPU |

Against a full scan, prompts reached 0.957 before the probes and 0.943 after them, on about 95 other queries each. The stricter search had suggested 0.97 to 0.98, so it misses
some of the same rows. The signs' margin of 2.3 deviations is one suspect, since far queries share their errors.

## Scales that broke it

Each set has 400,000 rows of 48 dimensions in clusters of 200, and 50 queries.

| Data | Cause | Fix | Recall |
|---|---|---|---|
| One dimension is 0 or 3,000 | A centroid of one byte a value is off by more than rows lie apart, but only in segments whose centre has the other value. Exact cells then crowd out the right one | Cells within four roundings of the query are scanned without a key. A directory whose list is that blurred leaves the query to the segments | From 0.40 and 0.54 to 0.996 and 0.998 |
| Under `dot`, an eighth of the rows are long and scattered | Their wide cells are hoped for too much, and fill the first scan. The few tight cells that hold the hits rank behind them | Each scan also takes the 16 cells that are best with no hope at all | From 0.78 to 0.998 |
| One dimension is noise from 0 to 1,000 | Rows lie on a line through their cell, so wide cells are hoped for too little | Each scan also takes 64 cells from all over the rest of the ranking | From 0.92 with 48 of those to 0.98 with 64 |

Raising the hoped cosine by the query's own lean changed nothing. Measuring each gap in its cell's radius should cover the last two cases at once, and was not tried.

## The budget of the closer look

The closer look was first cut from 64 ms to 12, to save CPU time. That lost faint events in shuffled rows, which no test covers at this size
(`bench/recall.py --cases events:shuffled`, prompts for events of strength 0.25 and 0.45, 20 to 100 queries of a kind). It is 64 ms again.

| Shuffled rows of 128 dimensions | 12 ms | 64 ms |
|---|---|---|
| 1.2M | 0.64 to 0.99 | 0.995 or more, for the two kinds that were run |
| 4.5M | Not run | 0.99 or more |
| 9M | 0.62 to 0.88 | 0.56 to 0.90, so it is probably beyond the budget too |

At 9M rows, release 0.2.0 reached 0.995 and 0.785 for two kinds that now reach 0.76 and 0.56. So beyond the budget, the new stopping rule loses more such rows. [A later entry](closer-look.md) brings them within it.

## Ingest

At 800 queries a second, 200,000 new rows a second made 31% of the queries fail with the indexers on the query machines, and 23% with them on two others.
The nodes used only 41 to 46 of 128 cores, and refused the rest as overloaded. At 400 a second none failed, and a query took 1.21 times the CPU. Two things were seen.

- New segments waited for a run inside a merge of large runs, so up to 66 had none. They now get a run of their own at once. That change was not measured at this size.
- The host took up to a quarter of some machines' time. Nearly every query visits every node, and a query that meets a queue on any node narrows its coordinator's window.
  So one slow node probably throttles all. At the smallest window, a node admits two such queries at a time. This was not confirmed.
