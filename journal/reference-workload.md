# The generated table and the check of the answers

## The problem

Every figure comes from one generated table. If its vectors are easier than real ones, its pages
smaller than real writers', or its checker shares a bug with the product, the figures are worthless.
It also has to be fast: 10M rows for each comparison, and 200,000 rows a second for ingest.

## Vectors

The targets are the median distances of ResNet-18 embeddings of 1,000 real robot clips: 0.115 to the
next frame, 0.354 thirty frames on, 0.561 within a scene and 0.752 between random frames.

The obvious model is a random walk within each episode. It was not built: a frame then costs its whole
episode, so shuffled tables, relabelling and query vectors would each need a path of their own. Instead
a frame interpolates between key directions 4, 16 and 64 frames apart, and a direction is a slice of
one pool of normal numbers. Any frame is then about ten multiply-adds of a vector and a rotation. A test
holds all four medians within 4% at 100, 256 and 768 dimensions. At 256, the first principal axis has 6%
of the variance and the first 32 have 55%. Only the medians were fitted; the spectrum is a guess.

Raw query vectors come from episodes that are not in the table, since a row's own episode is an easy
cluster to find. This is hard for a plain IVF. At 1M rows, Lance's default IVF_SQ needs 112 probes for a
recall of 0.96 on the typical query, and without a filter it gets there only by reading raw vectors.
An earlier trial of Lance, on a generator with 32 latent dimensions and 64 scenes, took 10 CPU ms a
query; figures from that generator do not carry over.

## Pages

We expected PyIceberg to write v1 data pages. A real file from PyIceberg 0.12 on pyarrow 27 has v2
pages, so that is the default layout and v1 is an option. The vector column at 256 dimensions, in
uncompressed bytes:

| Page | PyIceberg | `sandbox write` |
|---|---|---|
| Dictionary | 2,176,264 | 2,175,988 |
| Its two data pages | 1,017,815 and 305,976 | the same |
| Plain pages | 1,056,787 | 1,056,787, or 1,125,730 where a batch ends |

Narrow columns have 20,480 rows a page against 20,000. The Spark layout was not compared with a
file from Spark. Writing 10M rows took 25 s on eight threads of a busy
machine, at about 14 CPU µs a row.

## The check

A scan for each sampled answer, or for each snapshot, is too slow while a writer commits every second.
So one pass reads the union of the snapshots' files, with a mask of live rows for each snapshot. BM25's
statistics are known only at the end of that pass, and a common word matches millions of rows. Rows with
the same length and word counts score the same under any statistics, so the pass keeps the first ten of
each such class. 1,200 queries on 1M rows take 37 CPU seconds.

The first probe of commit-to-searchable took any refusal as "never". Under load that measured the 429s,
not freshness. It now asks the nodes in turn for up to a minute.

## Tuning Lance

Smaller partitions looked likely to suit near-duplicate episodes. They do not, because the typical
query's filter leaves few rows and they lie in all partitions. At 1M rows and a recall of 0.96, on a busy
machine, so that differences under about 20% mean nothing:

| Lance index | CPU s to build | CPU ms a typical query, at its best setting |
|---|---|---|
| IVF_SQ, default partitions | 15 to 21 | 24 |
| IVF_SQ, 32,768 rows a partition | 8 | 34 |
| IVF_SQ, 1,024 rows | 45 | 29 |
| IVF_SQ, 256 rows | 405 | 50 |
| IVF_RQ with 7 bits, 1,024 rows | 81 | 52 |

Without a filter, 7-bit IVF_RQ with default partitions won (22 against 35 ms). So the benchmark builds
both with default partitions, and lets Lance use the better for each kind of query.

## Finding the peak rate

The first search began at 400 q/s and halved after a failure. On two busy cores, four of five peaks came
out just under the last rate that had failed on the way down (48 after 50, 193 after 200), for Lance and
for lakepin alike, which suggests that an overload spoils the next trial. The search now starts low, and
an unmeasured trial at a safe rate follows each failure.
