# Searching by marks

Release 0.4.0 kept its recall by a guess. If a query's hits seemed weak, it took the closer look, a pass over all matching stretches. Three fixes of that guess sent most of the mix through the table, and it still failed on a hundred cameras ([W67](bugs/W67-far-rows-make-weak-hits-strong.md)).
Now every search probes the directory's [marks](marks.md#what-a-mark-holds), and nothing asks whether hits are weak. [A later entry](evidence-beyond-chance.md) has the tests of its estimate.

Figures come from `corpus` unless they say otherwise, on a machine whose load was 40 to 200. So counts are given where they can be. Seeds 1 to 5 were used for tuning.

## The prototype

It counted work on ideal cells under cosine, and kept 0.95 on 17 tables of up to 32M rows and two of a billion. Its probes grew as rows^0.4. These are the prototype's recalls, with lists cut as for a billion rows.

| Change, alone | `scenes`, new | `rare-prompt` | `lasting` | `conveyor` |
|---|---|---|---|---|
| None | 0.980 | 0.999 | 0.990 | 0.997 |
| Centroids alone | 0.289 | 0.224 | 0.845 | 0.354 |
| Marks of the stretches' means. Up to all queries took the look | 0.637 | 0.999 | 1.000 | 0.986 |
| No offsets | 0.980 | 0.999 | 0.845 | 0.997 |
| No following or deepening | 0.821 | 0.871 | 0.976 | 0.997 |
| A quarter of the marks | 0.978 | 0.999 | 0.976 | 0.980 |

Its rival was a faster pass, which another prototype timed at 8.5 ms for the typical query at a billion rows, but a second for a prompt. That was not built.

## Where the product differs

| The prototype | The product | Why |
|---|---|---|
| Probed after the first scan | Probes beside it | An ordinary query takes no further round |
| Followed the true residuals of eight marks | Follows a sum of signs | True residuals would be a wave of reads. A blunter direction is paid for with more lists |
| Read at most 16 times as deep | Goes as deep as it takes, or looks if that is quicker | No cap may lower recall as the table grows |
| Skipped short residuals | Skips none | The probe runs before the cut is known |
| Read 32 × marks^0.4 of a tier | Reads half of that | At 4M rows, six hard tables kept 0.992 with a fifth of it |
| Had 0.914 for a difference of rows as if at 30B | Gives a remote query a fixed chance to find its own residual | At 768 dimensions, a difference had 0.807 when the bulk was probed only for the greatest product |

## What the stopping rule needed

With the pass gone, the estimate for the unscanned cells alone decided. The first version took 13.0 to 15.1 CPU ms for the mix at 40M rows on four quiet nodes, where 0.4.0 took 23.1 to 27.0. It erred both ways.

**It ran away.** A slope that was fitted to 330 cells with nearly equal keys was noise. About one prompt in ten then listed and scanned 15,000 to 25,000 of 160,000 cells, and found nothing. The table gives the cells that a prompt scanned, and its recall.

| Rule | 16M rows of 256 dimensions | 30M of 64 |
|---|---|---|
| The first | 2,413 / 0.970 | 8,009 / 0.998 |
| All three changes below | 772 / 0.939 | 1,460 / 0.997 |
| Without doubting a flat slope | 876 / 0.942 | 2,698 / 0.998 |
| Without scanning more before a long list | 772 / 0.939 | 1,606 / 0.997 |
| Without moving the cut until the scanned cells promise what they held | 1,343 / 0.964 | 4,650 / 1.000 |

**Remote queries share their misses.** I took the 0.939 for a bad estimate. But two cells made up nearly all that 300 prompts missed, since all prompts lie across one gap. A kind's recall is then almost a single draw, and an expected loss of 4% is far too much.
A twentieth of 2% gave 0.987 for 2,955 cells, and a fifth 0.972 for 1,807. They now get 0.45%. Two other shared errors showed once the look was gone.

| Error | Before | After |
|---|---|---|
| An entry's first layer had no margin. Random directions at 256 dimensions | 0.982 | 0.998 |
| A row's signs had the narrow margin outside the look. Real frames under L2, on nodes | 0.933 | 0.995 |

**Rows that spread along few axes have longer tails than a bell curve.** Under L2 with varied lengths, the mean of 20 rows had 0.933 to 0.940.

| Option | That recall | Cells of the typical query, 8M rows | Of a prompt |
|---|---|---|---|
| None | 0.933 | 362 | 1,886 |
| Half the allowed loss | 0.945 | 406 | 2,387 |
| Extrapolating the fitted tail | 0.948 | 386 | 2,505 |
| A longer tail for all queries | 0.997 | 764 | 13,086 |

So only some queries get the longer tail. The gaps' deviation, in radii over the root of the dimensions, has a median of 0.8 to 1.2 on Gaussian tables, 1.7 on real frames, and 2.1 to 2.7 on the tables that failed.
The tail grows with that from 1.3 on. On another seed, those tables' worst kind then had 0.967.

## What was tried and left out

| Idea | Result |
|---|---|
| Moving wide cells forward by a fitted lean | No gain on 16 tables, and 0.928 in place of 0.950 where it was meant to help |
| Leaving cells with an echo out of the fit | No change on the reference table. It was not tried on `conveyor`, whose queries scan half of the cells at 4M rows |
| Shorter lists, or a first scan of 128 cells | Further rounds cost as much as was saved |
| A looser guess at the last hit | On nodes at 16M rows, a prompt took 33.0 ms, against 25.8 with the plain guess and 34.0 with none. So every table now gets the plain guess, and not only those from 200M rows |
| Scanning all entries for a query without a near group | Deleted. Recall stayed the same, and `rare-like` scans a quarter fewer entries |

These stayed, since recall fell without them.

| Heuristic | Without it |
|---|---|
| Deeper probes, or the look, where residuals recur | 0.892 for new rows of `labels` at 4M |
| Sampled cells from all over the ranking | 0.945 in place of 0.975 under L2 with varied lengths |
| Going on while late cells hold winners | 0.970 in place of 0.995 on `clutter` |

## On seeds that were not used for tuning

| Run | Lowest recall of a kind |
|---|---|
| 65 cases of the corpus at 500,000 rows, with 30 queries a kind. `switch`, `gauge`, `noise`, some variants and the kind "one a model" were left out | 0.950, for random directions at 768 dimensions. Those had 0.996 in 100 queries on another seed. Next came 0.960 |
| A hundred cameras at 10M rows, in two stripes | 0.997 |
| The reference table at 16M rows, in three stripes. No query took the closer look | 0.988. Differences of rows had 0.992 |
| At 5M rows, that table under dot with deletes, and `scenes` under L2 | 0.997 |
| `bench/recall.py` on nodes, at 500,000 rows with 20 queries a kind. It was stopped in its 18th case | 0.965 |

The untuned version was also timed on quiet nodes at 64 dimensions, once. From 10M to 100M rows, the mix went from 23.9 to 56.4 CPU ms, the typical queries grew 2.05 and 2.40 times, and a prompt went from 71 to 211.
With 0.4.0 the mix went from 21.8 to 93.6, and a prompt from 73 to 938. About half of a typical query's time lay outside its stages.

## On a quiet machine

At 40M rows the first search by marks (bb193d87) took 13.0, 13.4 and 15.1 CPU ms for the mix, against 23.1, 27.0 and 25.0 for 0.4.0. Its lowest kind had a recall of 0.981, of 287 checked answers in all.
With the fitted rule and the cheaper calls and scans together (4cd2a38a), it took 9.7 and 10.7, against 24.8, 24.3 and 24.4. A third run, the only one that checked answers, was cut off by the 270 s that it was given.
The slack of a scan's bar was removed after those runs, since it lost rows under `dot`. That adds rounds, and has not been timed at this size.

## What it costs small tables

At 150,000 rows, a probe reads much of all marks, and the look was cheap. These are the limits on records in `crates/corpus/tests/small.rs`, each about a tenth above its count.

| Case | Always looking | With marks |
|---|---|---|
| The reference mix | 72,000 | 36,000 |
| `scenes` | 172,000 | 100,000 |
| Events under dot | 14,000 | 39,000 |
| Shuffled `scenes` | 116,000 | 174,000 |
| Small commits | 41,000 | 46,000 |
| Prompts on blended real frames | 120,000 | 155,000 |

`vector-own` took 3.2 rounds in the run with three stripes, and 2.05 before tuning in one with a single stripe. [Another entry](cost-of-the-vector-stages.md) has the cause.

## What stays linear

- Remote queries without clear hits take the closer look where residuals recur. Before tuning, on a hundred cameras at 10M rows, 65 to 97% of the differences of rows did, and up to 28% of ten other kinds. Over all kinds, half of which are remote, it is now 43%.
- Near the centre of a table with varied lengths, a search [takes the look](bugs/W94-a-prompt-near-the-mean.md).
- Rows without near-duplicates are mostly scanned whole.
- At 64 dimensions, groups tell little. A new row scans half of the entries at 30M rows.

## In detail, as of commit 6fa6e016

### How a search chooses cells

The node that coordinates a query decides for the whole table which cells are scanned. It stops once all that it has not read is expected to hold only a small share of the hits.
Where there are several ways to go on, it takes the one that needs the least time. `crates/nearest/src/rule.rs` has the numbers.

1. **Few matches.** If scanning all matching rows takes about a millisecond, the search scans them all. That holds up to about 100,000 rows of 256 dimensions.
2. **Rank the cells.** Otherwise [the directory of cells](directory-of-cells.md#what-it-holds) ranks the cells that may hold a match, by their centroids and radii.
   Segments rank their own cells if the directory does not cover them yet, or if that costs less, as it does for a short window of time.
3. **Scan the best cells.** Their segments' owners test the filter, the words and the mask on those cells' rows alone, and estimate the scores of the matches.
   They read the second layer only for rows that may beat a guess at the last hit. If that guess was too strict, the few cells concerned are scanned again.
4. **Probe the marks,** in the same round. That finds [the rows that their centroids hide](#rows-that-their-centroids-hide).
5. **Stop or go on.** Each scanned cell shows how far its best row lay from what the ranking predicted. From those gaps, the search estimates each unscanned cell's chance of holding a hit.
   It scans further until those cells together should hold at most 3% of the hits. Where the gaps are wider than chance explains, it allows for rarer and larger ones. On data without clusters, it scans all cells.

A query is *remote* if it belongs to no cell, as a text prompt, a difference of rows or the table's mean does. Remote queries have much in common, so a cell that one misses is lost to most of them.
They may therefore leave only about a seventh as many hits unread.

A cell is never scanned if its radius proves that it holds no better row. Probes read nothing but memory and the sets that the ranking used. Each further scan takes one wave if it must read from the store.

#### Rows that their centroids hide

A frame that shares an object with the query, but not its scene, lies in a cell that ranks badly. Its residual, however, points the same way as the query's, and [its mark](marks.md#what-a-mark-holds) is filed by that direction.

- The search **probes** with the query's residuals from its own cell and from its nearest group. Of the marks that agree, it takes those whose cells may match the filter and the words, and scans the cells that may hold a hit.
- A hit or a near miss that a probe found with the chance p stands for (1 − p) / p that it missed. While those exceed 1% of the hits, the search **follows** them.
  It probes with the sum of the marks that show the same thing, and reads as many lists as it takes.
- Where ordinary residuals recur in other episodes, as those of real video do, the first probes go deep enough to find a thing of which nothing has been seen yet.

#### The closer look

The *closer look* ranks all matching cells again by the means of their stretches, and scans the rows that have no stretches. It leaves out the cells that their radii rule out. It stands in for the marks in five cases:

- The segments have no marks. That holds for those that the directory does not cover yet, and for an index of release 0.4.0 until its directory has been built again.
- It takes less time than the probes or the scans that are needed, as it does with few matches.
- No probe could find enough of what was missed. This mostly concerns a remote query without clear hits, on a table whose residuals recur.
- The segments are so few that they rank their own cells, and the query is remote or is surrounded by hundreds of cells.
- The table has many [radial marks](marks.md#what-a-mark-holds), and its centre is about as near to the query as the last hit is. The short rows of any cell may then be hits.

#### Cells that surround the query

Small commits, scattered relabels and many short streams make wide cells of unrelated rows. Such a cell's centroid is far from each of its rows, so the cell ranks badly even for a
query that is one of them. A cell *surrounds* a query that lies within √2 times its radius. A search scans every such cell in which a row that is kin to the query would be a hit, wherever the cell ranks.

A query may also be a row that was *moved*: away from `unlike` rows, towards other `like` rows, or outwards from the table's centre. The reach then grows by the length of the move.
Cells of shuffled or interleaved episodes are *mixed*, which means that they overlap their neighbours. A search passes over such a cell only if its radius rules it out.

#### Exact scores

Every row that the codes cannot rule out has its true vector read. That is usually a few more than `limit`. The codes cannot tell rows apart if the distances between them are about
a thousandth of their distance from the table's centre, as with map coordinates in one town. Thousands of candidates may then be left, and they are read in further
waves, 32 MiB of vectors at a time. Of exact copies that were clustered together, only `limit` are read.

### Limits

No budget ends a search with a worse answer. A search goes on until its rules are met, or fails at its deadline. So these queries cost time in proportion to the rows that they match:

| Query | CPU time at 256 dimensions |
|---|---|
| One that takes the closer look, among frames that form stretches | About 3 ms for each million frames |
| One among rows without near-duplicates or clear clusters, such as texts | Up to 10 ms for each million rows |
| A remote query, for its part of the directory's entries | Up to 15 ms for each 100 million frames |
| One with several examples, or far outside the table's rows, for the cells that its move may have left. Those can be all cells of its scenes | At most about as much as the closer look |
| Any query, for the wide cells that surround it. Rows that were relabelled one by one lie in such cells until merges gather them with their like | About 10 ms for each million such rows |

These times are estimates from the bytes that are scanned. A node that must read more stretches from the store than its memory for queries holds refuses the query as `overloaded`. A filter or words make such queries cheaper.

Data can be made on which any search short of a full scan misses rows. `lakepin verify` measures recall on your own table, for new rows, outlying rows and differences of rows too.
