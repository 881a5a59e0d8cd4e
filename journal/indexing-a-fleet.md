# The indexers' CPU time in a fleet's order

## The problem

With `--streams 6667`, the indexers took about 380 CPU s in `bench/reference.py`, against 180 where episodes arrive one after another. The target is 300 s.
A commit holds 30 frames of each stream, so a merge cannot [join](indexing-cost.md#joining-in-place-of-building-again) its inputs, and each row is built twice.

One indexer with `--least-table-rows 20000000` took ten commits of 200,000 rows of 256 dimensions beside 2.3M rows, with relabelling and a compaction. Eight of the commits merged.
It shared three cores of a busy AMD Zen 5 machine with the store and the writer. Both programs were built without LTO, and ran alternately. **The full command was not run.**

| Three runs each | 5183bda3 | 13606a92 |
|---|---|---|
| CPU µs a new row | 24.4, 25.4 and 24.0 | 18.9, 20.9 and 17.4 |
| Of those, in the kernel | 3.2, 4.0 and 3.3 | 2.6, 2.5 and 2.1 |
| CPU s for the first indexing | 26.4, 31.5 and 29.4 | 23.3, 25.3 and 21.7 |
| The median build of a commit, s | 2.0, 4.6 and 2.1 | 1.7, 3.5 and 1.5 |
| Peak memory, MB | 1,728, 1,908 and 1,812 | 1,734, 1,706 and 1,704 |

That is 18 to 28% less. By proportion, the full command would take 275 to 310 s.

## What each change gave

The profile was flat, and most of its larger lines were waits for the memory and not arithmetic. The figures are µs a new row, from `perf` on the second pair of runs.
The changes were not timed alone, but each has its own functions.

| Work | Before | After | Change |
|---|---|---|---|
| The kernel | 4.2 | 2.6 | A batch of up to 256 MiB stays in memory, in pieces that are moved and not copied. The estimate of a build counts it |
| Products with many rows | 2.2 | 1.1 | Strays choose in parties, against panels of centroids |
| Distances of pairs | 1.5 | 0.5 | A cell's rows lie 1.7 MB apart. Each pass now asks for them all at once, and two passes were fused with others |
| Text parts | 2.0 | 1.1 | A word's slot and a row's tokens are asked for ahead of their use |
| Filter parts | 0.6 | 0.3 | A column with one value in each row is gathered without a branch |
| The Walsh-Hadamard transform | 0.5 | 0.3 | With AVX-512 the signs are fused into it, and a step within a register is one multiply-add |
| The keys of marks | 0.1 | 0.01 | The overflow check of `enumerate` had kept their loop from being vectorised |

**Strays** are mostly the stubs of streams that begin or end beside a batch's edge. A commit has 10,600 such rows, and each was compared with 6,600 centroids, which is 70M products.
Now one row of a party of near ones is, and the triangle inequality leaves the others a few centroids. That takes about 20M.
A *panel* gives each lane of a register its own centroid, which about halves the time of those again. It needs AVX-512 VNNI, and other processors keep the old loop.

## The cells are the same

The old and the new clustering ran on the same rows of the sandbox. Recall and the cells that a query scans were not measured again.

| Rows | Cells before | after | Mean radius² | The same rows in each cell |
|---|---|---|---|---|
| 32,768 of episodes | 310 | 310 | 0.0629 | Yes |
| 200,000 of 6,667 streams | 8,717 | 8,717 | 0.0315 | Yes |
| 1.6M of them | 19,612 | 19,612 | 0.0600 | Yes |
| 200,000 of them, `curved` | 8,017 | 8,019 | 0.0044 | No |
| 400,000 shuffled | 5,106 | 5,106 | 0.0615 | Yes |
| The same, `curved` | 5,395 | 5,395 | 0.0338 | Yes |

They can differ because a round of strays now takes so many parties, where it took so many rows.

## What failed, and what was not built

| Option | Verdict |
|---|---|
| Parties within each round of the worst rows | A round takes three rows of each stub, so a commit had 3,500 parties and the products only halved. Formed once they are 2,900, since 1,100 rows are like no neighbour |
| Looking words up in a tight loop, with the same hash map | Three quarters of that loop was still one load. A table of our own can ask for its slot |
| Waiting rows at 16 bits a value | Not built. A code's stated error would not cover that rounding in a tight cell |
| A merge takes texts, filters and fingerprints from its inputs | Not built. The rows get new numbers, so every list must be decoded and sorted again. By the profile it would spare 4% of the time, and add an estimated 2% |
| A merge clusters its inputs' codes, and reads the files once without a temporary file | Not built. It would spare about 2% |

## What stands in the way

No function has over 7% of the time. One build and a join would take what episodes do, which is about half of the old time, but cells of 30 rows make every query dearer.
These shares are from a profile between the two commits.

| Work | Share | What it would take |
|---|---|---|
| Parquet, which is read for the commit, the merge and the compaction | 13% | Half is libzstd's Huffman decoder, so one of our own with more streams in step |
| Marks, sets and shards | 20% | Whitening by panels, and sets that stay bitmaps while they are dealt |
| Runs | 7% | |
| HTTP, and the SHA-256 of uploads | 6% | |
| Finding streams | 6% | A merge could start from its inputs' cells, which would change the cells that it makes |
