# Marks: an index over residuals

## The problem

A frame that shares an object with the query, but not its scene, is a weak hit by centroids. Release 0.4.0 found such frames by a pass over all matching stretches, which took a typical query
from 10 to 25 CPU ms at 40M rows, and grew with the table. This entry is about the index that replaces the pass. [Another](searching-by-marks.md) has the rule that uses it.

All times are CPU times on an Intel Xeon (Sapphire Rapids) of 32 cores at a load of 40 to 220, of an optimised build without link-time optimisation. They vary by a fifth, so trust the counts.

## What the prototype chose

These are the prototype's figures, on ideal cells. A field gives the recall and the million marks read, for 100 queries of 16M rows whose lists were cut as for a billion. Brackets give the share that fell back on the pass.

| Change, alone | `scenes`, new | `rare-prompt` | `lasting`, a faint prompt | `conveyor`, like |
|---|---|---|---|---|
| None | 0.980 / 1.6 | 0.999 / 0.9 | 0.990 / 0.9 | 0.997 / 3.7 |
| Centroids alone | 0.289 / 0.0 | 0.224 / 0.0 | 0.845 / 0.0 | 0.354 / 0.0 |
| Marks of the stretches' means | 0.637 / 2.8 (6%) | 0.999 / 1.7 (60%) | 1.000 / 3.5 (100%) | 0.986 / 21.2 (40%) |
| No whitening | 0.980 / 1.6 | 1.000 / 1.1 (23%) | 0.965 / 2.9 | 0.996 / 3.9 |
| No tiers | 0.990 / 1.1 | 0.971 / 0.9 | 0.978 / 1.4 | 0.997 / 2.4 |
| No offsets | 0.980 / 1.4 | 0.999 / 0.6 | 0.845 / 0.4 | 0.997 / 2.7 |

Lists from k-means on whitened residuals needed only 39,000 centres and marks at 32M rows, where hashed lists read about 200,000. But ranking their centres is linear: 1.1M a probe at a billion rows. So the lists are hashed.

## Where marks are made

The prototype assumed that segments store each stretch's keys, at up to 24 bytes each, and that a new whitening rebuilds all segments. Here the directory cuts the stretches again from the rows' codes of five bits.
Segments then keep their format, and a stored index gains marks by training its tree again. The price is that entering a segment reads all its codes.

800,000 rows with objects in other scenes were indexed by release 0.4.0, which had a recall of 0.983 on them. New nodes had 1.000 before, while and after a new indexer made the marks, which took under 17 s.

## Memory

| Table, from `mark_cost` | Rows a mark | Bytes a row | CPU µs a row |
|---|---|---|---|
| 256 dimensions, in order | 8.1 | 5.3 | 0.6 |
| 64 dimensions | 7.8 | 2.5 | 0.3 |
| 768 dimensions, of which a mark keeps 256 axes | 8.4 | 5.1 | 1.3 |
| Curved | 19.6 | 2.2 | 0.4 |
| 6,667 streams, in segments of 2M rows | 8.2 | 5.3 | 0.7 |
| The same in segments of 200,000 | 3.1 | 14.1 | 1.4 |
| The same in segments of 20,000 | 1.8 | 24.4 | 3.8 |
| Shuffled within segments of 2M rows | 7.0 | 6.2 | 2.0 |

The whole index of 3M rows in order grew from 20.0% to 20.6% of the raw bytes. That of 4M rows of 6,667 streams, whose segments have only 250,000 rows, grew from 23.7% to 25.3%, and so missed the target of 25% until [short clips were cut like their episodes](cost-of-the-vector-stages.md#interleaved-streams).

The options below are from `corpus --rows 2000000 --queries 30 --seed 2`.

| Option, alone | Gain | Loss | Verdict |
|---|---|---|---|
| 128 axes | 2.0 bytes a row | None on `reference`. The share of queries that take the closer look rose from 4% to 33% on `clutter`, and from 7% to 47% on `conveyor` | No |
| Stretches that reach twice as far, in squares | 3.9 bytes a row | A row minus its episode fell to 0.910 on `reference`, and nine kinds of `conveyor` to between 0.80 and 0.95 | No |
| Lists four times as long | Fewer look-ups | Up to 54% more marks read | No |
| No length in a mark, since no search skipped by it | 2 of 45 bytes | None | Chosen |
| No marks for a table whose rows form no stretches | 43 bytes a row. At 3.5M rows, searches of `documents`, `snapshots` and `mixture` scanned most rows in spite of their marks | At 1M rows, `noisy-stills` and `heavy-tails` scan 21 and 35 times as many rows without them | No. Such a directory has fewer copies instead |
| The bulk on disk | About 85% of the memory | A probe at 40M rows reads 6,800 lists, and each would be a read | Not built |

Marks make a stripe about five times as large, so the number of stripes now follows the sampled number of marks.

## The probe

The prototype's limit was 2 ns a mark. That was wrong for this machine, where a loop that only touches scattered lines of 64 bytes takes 7 to 9 ns for each. A mark's signs are half a line, so the limit is about 4 ns.

| Loop, over the marks of 40M rows | ns a mark: a first probe, with its fixed cost | All marks |
|---|---|---|
| List by list, with a bit count for each word | 7.4 | 6.4 |
| One run of line numbers, asked for 96 ahead | 7.1 | 4.6 |
| The same with the bit count of AVX-512 | 5.9 | 3.5 |

Reading only half of the signs first was not built. By arithmetic 27% of the marks would pass, so nearly every line of the other halves would be read too.

At 256 dimensions, a stripe takes 75 µs to find a query's directions, and 30 µs for a probe that reads next to nothing. At 768 those were 450 and 137 µs, mostly for turning vectors onto the principal axes.
Single precision brought them to 240 and 80. Each stripe now seeks the nearest group among its own, since the search through all groups was repeated in every stripe.

A first probe seemed to find only 0.38 of the frames with the query's rare event. The guess was that cells of outliers were matched with the wrong cell, and a better test for that changed nothing.
The fault was the benchmark's: strong events leave their stream altogether, and it took their own centroid for their background. With a neighbouring frame, the share is 1.000.

## Indexing

At first, marks made indexing 40M rows 10% dearer on a quiet machine. These changes won that back. The shares are of the indexer's profile, since the busy machine could not time them alone.

| Change | Share before | After |
|---|---|---|
| The Hadamard transform with intrinsics. The compiler had taken it apart into single values | 9.0% | 3.3% |
| A loop for one distance, which had cost as much as eight | 5.6% | 4.2% |
| One buffer for the pages of postings | 1.1%, and its allocations | 0.6% |
| Finding the edges of words eight bytes at a time | About 4% | 3.6% |
| Finding a term's cells by words of 64 rows | About 1.5% | No clear gain |

| CPU µs a row, 256 dimensions, in alternating runs | 0.4.0 | Now |
|---|---|---|
| A first indexing of 3M rows | 16.4, 16.9, 17.1, 15.1, 14.7, 13.5 | 15.4, 15.8, 15.4, 13.6, 14.3, 13.4 |
| Then 12 commits of 200,000 rows | 16.2, 14.8, 15.6 | 13.6, 13.5, 13.2 |

On a quiet AMD EPYC with AVX2, at 64 dimensions, the two were level: 87,700 and 101,500 rows a CPU second at 10M and 100M rows, against 88,600 and 99,400 for 0.4.0.
That misses the aim of a fifth less. The profile is now flat, apart from Zstandard's 17%. Two pairs of runs of `bench/indexing.py` had the new build 13% dearer for each commit, but their writers made between 8 and 12 commits, so the work differed.
On six shared cores, neither build kept up with 200,000 rows a second: commit to searchable had a median of 29 to 30 s in both.

## In detail, as of commit 6fa6e016

### What a mark holds

A frame that shares an object with the query, but not its scene, lies in a cell whose centroid is far from the query. Its residual, however, points the same way as the query's. Marks find such rows.

- A mark records the residual of one [stretch](vector-clustering.md#what-the-index-holds). Each cell also has a mark for its *offset* from its group, which shows things that stay in view. A cell of outliers has a third, for its offset from the cell that its rows left.
- Residuals are *whitened*, which gives all directions the same variance. Otherwise the few directions in which frames drift would make most residuals alike. A mark keeps the signs of up to 256 whitened axes, and three numbers from which its rows' scores can be estimated.
- Marks are divided into five *tiers* by their whitened length: the longest 1/256 of the stretches, the rest of their longest 1/16, their *bulk*, the longest 1/16 of the offsets, and the other offsets.
- A mark is *radial*, at first called inward, if its rows lie mostly towards the table's centre from their centroid, as the short ones among rows of uneven length do. No probe finds those, so each shard counts them.
- In each shard, a tier is cut into lists of 8 to 32 marks on average, by a hash that like directions tend to share. A *probe* reads the best lists for one direction.

| Rows of 256 dimensions | Rows a mark | Memory, bytes a row | CPU µs a row to make |
|---|---|---|---|
| Episodes in order, or 6,667 interleaved streams in segments of 2M rows | 8.1 | 5.3 | 0.6 |
| Those streams in commits of 250,000 rows, until they are merged | 8.4 | 5.1 | Not timed |
| Frames that are shuffled within segments of 2M rows | 7.0 | 6.2 | 2.0 |

A probe takes about 6 ns a mark with AVX-512 and 7 with AVX2, on an Intel Xeon (Sapphire Rapids) whose memory allows 4. These figures come from `cargo run --release --example mark_cost`.
