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

[The product](#what-it-holds) differs in three ways. Stripes stop alone, so the directory takes one round and not six. Codes use all dimensions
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

## In detail, as of commit 6fa6e016

### What it holds

| Name | What it is | At a billion rows |
|---|---|---|
| Tree | A clustering of the centroids in two steps: into *regions*, and each region into *groups*. All levels share it | About 650 regions and 90,000 groups |
| Entry | The record of one cell, filed under its nearest group: a code of its centroid, its median and greatest radius, and its segment | 10M of 88 bytes at 256 dimensions, or of 152 at 768 |
| Set | The entries whose cells hold one term, or one value of a column that has few, with the number of such rows | 3.5 bytes a row |
| Mark | The record of one stretch, filed by the direction of its residual | 120M of 43 bytes, or of 19 at 64 dimensions |
| Level | The entries, sets and marks of some of the segments. Levels are merged as in an LSM tree | Up to five |
| Stripe | A partition of the directory, which has a share of every region's groups. One node searches a stripe, in all levels together. Their number grows with the root of the entries' and marks' size | Six, of 1 GB each |
| Shard | One object: a level's entries, sets and marks for a range of one stripe's groups | Up to 384 MiB each |

The code of a group or an entry has two layers, each with one bit a dimension. A search scans the entries' first layers, and reads the second only for those that come near the
top. An *outlier* is an entry that lies far from its group, or whose cell has very few rows. A rare event mostly has such a cell.
A *wide* entry's cell has a radius that exceeds its distance from its group, or the usual such distance. Its rows may then lie nearer to other groups than to its own. That does not hold for [an ordinary cell that fits its region](growth-of-a-search.md#what-each-change-gains).
The entry of a [mixed cell](searching-by-marks.md#cells-that-surround-the-query) has a bit that says so, and counts as wide too.

For vectors of 512 dimensions or more, the first layer covers only the first 256 or 512 principal axes, provided that those hold 70% of the variance. The second layer then refines those axes and adds the signs of all others.

### A search

The coordinator asks one node for each stripe, and each of those nodes does the following.

1. It ranks all groups of its stripe by their distance from the query.
2. Starting with the best group, it scans the entries that may match the filter and the words. It works in steps, and each step raises the number of scanned groups by a factor of √2.
3. After each step it estimates how many hits each entry's cell holds. The estimate uses the entry's distance, the likely number of matching rows in
   the cell, and how far a sample of rows lie from their centroids in the query's direction. The scan stops when the later half of its work has found at most 5% of the expected hits.
4. For a query that is far from all groups, it also scans the outliers of all other groups.
5. It tests the matching wide entries of all groups, and names those whose cells [surround the query](searching-by-marks.md#cells-that-surround-the-query).
   It names the tight cells too whose centroids alone may reach the last hit, since wider cells can push those far back.
6. It returns a ranked list of the cells that hold nearly all expected hits. It marks the *head* of the list, which is the first part and holds most of those hits.
   If few rows of each cell match, cells are cheap to scan, so the list and its head are made longer.

The best cells of a [remote query](searching-by-marks.md#how-a-search-chooses-cells) may lie in any group, because a cell's own offset towards the query outweighs the differences between groups.
For such a query the node scans about seven times as many groups at least, and reads more second layers.

The coordinator merges the stripes' lists and has the head [scanned](searching-by-marks.md#how-a-search-chooses-cells). It goes further down the list if the rows that it finds call for that.

### Building

Indexers build the directory in the background from the segments alone, so no commit waits for it and no data file is read again. Marks are made from the rows' codes. A segment that it does not
cover yet ranks its own cells. `uncovered_segments` in a table's status counts those segments.

- One task trains the tree on a sample of cells. If that sample does not fit its memory, it trains fewer groups, and many tasks add the others in eight rounds.
- Many tasks then assign the segments' cells to groups and make their marks, and one task writes each shard. Each stays within half of its indexer's `--memory`.
- New segments become a level of their own every few seconds. A level is merged with the smaller ones once it has at most twice their rows.
- The tree is trained again once as many rows have been added as the table had at its last training. That reads all segments' codes. A directory of release 0.4.0 gains its marks in this way, and serves without them until then.
- A level of which a node needs over 128 MiB is announced before it is used, so that its owners have mounted it by then.
- A filter or text column that is added later gets its sets in [supplements](supplements.md#the-layout-of-supplements), and the entries and marks stay as they are.
- The directory stays valid after deletes and compaction. A level is rewritten once the segments that hold most of its rows are gone.

### Serving

Every vector query needs every stripe, so stripes are replicated to spread the load. There are at least 16 copies in all and four of each stripe, and each copy has two owners.
There are fewer, down to one of each stripe, if all owners together would otherwise hold over 8 GiB and over 48 bytes a row.
Owners keep the entries and marks in memory, outside `--cache-memory`, and the sets on disk. Only the first copy's owners keep all of it on disk. The other owners mount it from them, and are asked only while they are warm.
A coordinator that owns a stripe searches it without a call. Otherwise it picks an owner
at random, and gives a lower chance to one that is slow or owns many copies. If a stripe cannot be read, the query asks the
segments instead, and the indexers build a damaged level again.

### Limits

- A filter on a column with many values in a segment, such as a float or a UUID, rules out only whole segments, through [the runs](directory-runs.md#runs). If it passes few rows, the search
  asks for longer and longer lists. Once it would cost less to have the segments rank their own cells, it does that instead.
- Where one dimension dwarfs the others, or hundreds of cells hold near copies of the query, the centroids are too coarse to be ranked here. Such a query asks every segment.
  So does one in a tight scene that is far from all groups, until the tree is trained again.
- Each condition of a filter, and each word, is tested separately. So `slipped` with the filter `reviewed` lists a cell in which one row has the word and another is reviewed.
- Every query ranks all groups and tests all wide entries, which grow with the table. A remote one may scan all entries.
  In a table of shuffled rows, most entries are wide.
- Under `dot`, the first layer has a bit for every dimension however many there are, so an entry of 768 dimensions takes 216 bytes.
- Up to 32 nodes read each new shard from the store.

### Tree and shard

The tree of [a directory of cells](#what-it-holds) holds both layers of its groups' codes, in blocks of 4 MiB. Its header has the table's centre, any principal axes, each region at a byte a value, a sample of residuals,
and what [marks](marks.md#what-a-mark-holds) are made with: the whitening, the tiers' limits and each stripe's rotations. In format 4 the codes lie in the header, and neither tree nor shard has anything of marks.
A group is coded relative to its region, and an entry relative to its group. A code holds the signs of the point's offset from its decoded parent, a scale factor, a radius and a bias.

A shard numbers its entries from zero, in the order of their groups. Its header holds each group's number of entries, the segments' names and the set of outliers.

| Piece of a shard | Holds |
|---|---|
| Sets | A dictionary from each term to its cells' entries, as a bitmap or as 16-bit gaps, with its number of rows. Two more sets for each filter column tell which entries have their values listed |
| Labels | For each column with few values, a filter part in which each entry is a row, with the list of its cell's values. The header has the number of table rows for each of the column's 64 commonest values |
| Codes | Both layers of all entries, in blocks of 4 MiB. The second also names the entry's segment and cell. The top byte of the cell's word is 1 plus the ratio of the cell's greatest radius to its median one, in sixteenths of a doubling |
| Marks | Where each list starts, and three arrays in the order of the lists: the marks' signs, their entries and scales in 11 bytes, and 6 bytes from which a merge works out their hashes. Query nodes do not read the last |
