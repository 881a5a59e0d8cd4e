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
