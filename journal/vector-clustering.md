# Clustering vectors into cells

Cells of about 128 rows should keep an episode whole, at a few microseconds a row. Plain k-means on 1M rows compares each with
7,800 centroids, which alone is over the budget, and top-down k-means tears episodes apart.

The measure is 1M rows of episodes at 256 dimensions, from the `vector_recall` example. *Cells touched* are those that hold a row of
2% of the episodes; about 160 means that cells are pure. Times are from a shared, busy machine, and good only for their order.

| Design | Cells touched | Mean squared radius | µs a row |
|---|---|---|---|
| Top-down clumps of 16, seeds among all clumps by distance⁴, each row picks among its clump's 16 nearest seeds | 611 | 0.073 | 15 |
| Seeds by distance¹⁶ | 556 | 0.070 | 12 |
| Runs of consecutive frames as clumps, in batches of 32,768 | 151 | 0.056 | 3.6 |
| The same code on shuffled rows, where the worst-fitting rows pick among all cells | 277 | 0.060 | 19 |

The first design was meant to heal top-down's tears without looking at the order of arrival. It did not: trajectories share their
main directions with the splits, so most clumps were mixed. With those cells unfiltered recall was 0.933, and with pure ones 0.998.

## The choice

- **Ordered rows are clustered as runs, in small batches.** A row continues a run if the next is under half as far as the row 512
  places away. Comparing with a random row instead would take a table that is sorted by class for a video. Small batches never reach
  the disk, and reuse their memory: page faults were 30% of the time before.
- **Other rows wait in a temporary file, up to 1M at a time,** and go top-down. Strays then pick among all cells, a 64th at a time,
  for as long as that helps. This misses the budget by three times on shuffled episodes. Smaller batches would be cheaper, but
  would cut such episodes into pieces too small for a cell.
- **Seeds favour far clumps steeply,** since in many dimensions an episode without a seed is only twice as far as one with. That
  made noisy small clumps into seeds, and tight clusters got 65 rows a cell. Discounting a clump's own noise gave 86.
- **A centroid leaves out wild rows.** One huge row dragged its cell's centroid away from the rest, and the search then passed them
  over: recall 0.89 on rows whose lengths span 60 orders of magnitude.

# Streams, in any order of arrival

The choice above judged a row by the one before it. A fleet sends 6,667 streams interleaved by time, so no row was like its predecessor. All rows went top-down,
and the outlier rule then broke the mixed cells up. Where each stream sent 30 frames at a time, the rows passed for ordered, and four unrelated stretches shared a cell.

`cargo run --release -p lakepin-segment --example vector_cells` builds one segment of 2M of the sandbox's frames at 256 dimensions. *Tiny* cells have 16 rows or fewer.
*Apart* is the share of the frames of faint events whose kind has at least half of their cell. The machine was busy, so times are the better of two runs.

| Order | Cells before | after | Tiny before | after | Radius² before | after | Apart before | after | µs a row before | after |
|---|---|---|---|---|---|---|---|---|---|---|
| Episodes | 20,805 | 19,938 | 4,925 | 1,071 | 0.066 | 0.062 | 0.62 | 0.64 | 2.4 | 3.0 |
| 6,667 streams | 33,414 | 23,273 | 14,344 | 2,111 | 0.083 | 0.061 | 0.55 | 0.89 | 13.8 | 6.7 |
| The same, 30 frames at a time | 24,447 | 23,221 | 5,589 | 2,026 | 0.172 | 0.060 | 0.09 | 0.86 | 2.5 | 5.5 |
| Shuffled | 39,908 | 31,660 | 21,070 | 11,664 | 0.107 | 0.061 | 0.34 | 0.58 | 15.9 | 21.1 |
| `curved`, episodes | 20,979 | 20,195 | 1,502 | 357 | 0.047 | 0.037 | 0.57 | 0.57 | 3.8 | 3.8 |
| `curved`, 6,667 streams | 84,304 | 24,171 | 64,808 | 1,916 | 0.066 | 0.035 | 0.07 | 0.81 | 23.4 | 10.5 |

A fleet's segment cuts every stream once, so it always has more cells: 1.17 times as many here. A commit of one second holds only 30 frames of each stream, and only merges cure that.

## Finding the streams

| Option | Outcome |
|---|---|
| Order the rows by the filter column that best predicts near-duplicates | Not built. It needs such a column to be indexed, and the vector builder to see it |
| Compare each row's signs with those of the last 6,667 | Not built. By arithmetic it takes 2 to 6 µs a row, grows with the fleet, and does nothing for shuffled rows |
| Twelve hash tables over 12 to 24 signs each, in which a row meets the last one with its key | Chosen. Each row keeps the two likest earlier and later ones. Those links are measured, and joined shortest first into groups of at most 1,024 |

## What each step gave

These have one cell for a stream of up to 256 rows, which the last section gives up.

| Step | Cells of episodes | tiny | Cells of 6,667 streams | tiny |
|---|---|---|---|---|
| Before | 20,805 | 4,925 | 33,414 | 14,344 |
| Streams become cells, and excursions are sought within a cell | 15,016 | 2,678 | 24,195 | 7,216 |
| Rows that drift out smoothly are no outliers, up to twice the usual radius² | 11,430 | 397 | 19,727 | 3,674 |
| A stray joins a stream's cell only if that is much nearer | 11,422 | 390 | 17,824 | 1,787 |

- **Most tiny cells were the ends of episodes.** The wrong guess was that they barely passed the limit. Asking for 1.5 times the cell's median removed 6 of them, and 1.7 times removed 365. Dropping the
  rule removed nearly all, but lost a tenth of the middling events. What tells an end from an event is that no jump leads to it.
- **Stubs of streams** at a segment's edges were dealt out row by row to other episodes of their scene, and each such row then became an excursion.
- **Streams that go on at the end of a batch wait for the next.** At 8M rows that gave 59,801 cells for the fleet's order, against 45,648 in order: 1.31 times, where 2M rows had 1.56.

## How large a stream's cell is

One cell for a whole episode would halve the directory, but the search then misses rows at the episode's ends. Recall is from `bench/recall.py --cases dissolves` at 600,000 rows, with 80 queries a kind. Its episodes have 200 frames.

| Most rows | Cells of episodes | Radius² | A new row | The mean of 20 rows | A prompt for a fade |
|---|---|---|---|---|---|
| Before | 20,805 | 0.066 | 0.986 | 0.985 | 0.954 |
| 256 | 11,360 | 0.077 | 0.963 | 0.960 | 0.906 |
| 200 | 15,808 | 0.069 | 0.963 | 0.960 | 0.906 |
| **160** | 19,711 | 0.062 | 0.996 | 0.980 | 0.969 |
| 160, with smooth ends set apart from twice their cell's median | 23,394 | 0.061 | 0.995 | 0.997 | 0.996 |
| 128 | 22,017 | 0.060 | 0.996 | 0.980 | 0.969 |

On the sandbox's frames, the search also scanned as many cells of 176 rows as it had of 96. Halving a cell only where that makes it much tighter was tried too, and became needless at 160.

## In detail, as of commit 6fa6e016

### Columns

| | |
|---|---|
| Types | Lists of floats, doubles or integers, with 1 to 65,536 values. Doubles and integers are rounded to floats, also for scores. |
| Metrics | `cosine` is `1 - cos`, `l2` is the squared distance, and `dot` is the negative inner product. |
| Never hit | Null and empty vectors, those that hold a null or a non-finite value, zero vectors under cosine, and vectors whose length differs from that of most rows. Their rows still match other queries. |
| Index size | 5 bits a dimension, with dimensions rounded up to 64, and 16 bytes. With centroids and stretches, a row of 256 dimensions takes 183 bytes. |
| Mounted memory | About 3.5 bytes a row at 256 dimensions, for the centroids. Each copy of [the directory of cells](marks.md#what-a-mark-holds) takes about 6 more for frames, and 45 for rows without near-duplicates. |
| Building | Unless episodes arrive one after another, rows wait in a temporary file in `TMPDIR`, of up to 2 GiB a segment. So do a segment's codes, once they exceed 256 MiB. |

### What the index holds

- **Cells.** A cell is a small cluster of similar rows. It has a *centroid*, and a *radius* that bounds its rows' distance from that centroid.
  Rows that form a chain of near-duplicates, as the frames of a video do, are a *stream*, in whatever order they arrived. A stream is cut into cells of 16 to 160 rows.
  Other rows are clustered into cells of about 128. A segment numbers its rows cell by cell, so a cell is one contiguous range both in the file and in every set of rows.
- **Cells for outliers.** A row that lies much further from its centroid than the others of its cell moves to a new cell, together
  with the rows that are like it. So do up to eight consecutive rows of a stream that jump away from their neighbours and back. A few frames that show a rare event therefore have a centroid of their own.
- **Codes.** A row's *residual* is its vector minus its cell's centroid. The residual is quantised in two layers. The first layer is the *signs*, one bit a dimension, which are
  scanned in memory. The *second layer* has four more bits a dimension. It is read from disk, and only for the few rows that the signs do not rule out.
- **Stretches.** A stretch is a few consecutive rows of a cell that lie close together, and the index holds the mean of each. A stretch ends where the vectors
  jump, so even a single odd frame has its own. Shuffled rows are first put in an order in which neighbours are alike. Rows without near-duplicates in their segment form no stretches.
- **Marks.** The directory of cells files each stretch of the table, or each row that is in none, by [the direction of its residual](marks.md#what-a-mark-holds).
