# Every feature, on a table that nobody tuned to

## The problem

The features had been timed once, on the generator's table. Its rows come in episodes and its narrow columns take 25 bytes a row,
so the disk cache always held them. `bench/reviews.py` is its opposite: random order, long text and short vectors, written by
PyIceberg. Half of its Parquet bytes do not hold both the index and the text.

Deleting a third of the rows changed no feature's time beyond the noise, and 100,000 rows showed no gap. These did. Figures are
the nodes' CPU ms a query at 10M rows, in three alternating runs of `232ee13` and `6af0018` on a machine under a load of 40.

| Table | Feature | Before | After |
|---|---|---|---|
| Reviews | Look-up by key | 104, 107, 92 | 24, 28, 17 |
| | Vector | 740, 551, 687 | 239, 265, 234 |
| | BM25, limit 1,000 | 9,956, 10,185, 9,745 | 3,475, 3,654, 3,524 |
| | A node's peak memory in MB, with a cache of 113 | 1,011, 1,027, 956 | 650, 673, 692 |
| Frames | `exact` | 2,692, 2,917, 2,663 | 1,235, 1,450, 1,191 |
| | `IN` of 10,000 | 128, 102, 102 | 72, 98, 80 |
| | 10,000 vectors as JSON | 494, 475, 498 | 413, 179, 141 |
| | The CLI's export of 500,000 rows, wall ms | 1,442, 1,407, 1,249 | 847, 2,858, 837 |

## Pages that the disk cannot keep

Over half of the profile was LZ4: each missed page was cut into pieces and compressed, to be evicted before its next use.

| Option | Result |
|---|---|
| Keep every page | The figures before |
| On a full disk, keep one load in 16 at random | The figures after. But a disk is also full of pages of files that were rewritten, and then each page of the new files needs 16 store reads to get in. A minute after a copy-on-write delete, queries still missed |
| On a full disk, keep one page for every 16 look-ups | Chosen. Hits earn credit too, so admission speeds up as the hit rate rises. In one run the three reviews queries took 18, 228 and 3,954. The recovery after a rewrite was not timed again |

Each missed column also had a thread of its own, which decoded all its pages before any was used. Now one thread a core decodes a page
at a time, and a fetch takes its rows as they arrive.

## Exact search

It runs in passes of 64 MiB, and each pass found its own best rows by both code layers, however far they were. An ordinary search now
goes first, and its rows' certain bounds give every pass a ceiling. We expected far more than half: a sign code's certain error is so
wide on the frames that many rows still need their second layer.

## Large answers

Each row's JSON was parsed again to become a raw value, and then copied. A formatter now writes rows straight into the answer. The
encoded answer also lay outside every memory bound for as long as its client took to read it. It now keeps its room until it is sent.

## What was left

- The warm reference mix is flat. Of 3.5 CPU ms, the vector search takes 30%, the kernel 25%, matching and the row fetch's decoding 5%
  each, and Arrow between nodes, BM25 and filter parsing under 2.5% each. We changed nothing there that a run could show.
- Returning freed pages after 1 s instead of 10 left the peak as it was (445 to 487 MB against 464 to 522), and lost most huge pages.
- The first use of a phrase of very common words compares positions in every row that holds them: 340 CPU ms on the reviews. It now runs
  off the threads that serve other queries.
- An `IN` list of 10,000 random strings parses every bin of the column: 400 CPU ms.
