# The indexers' CPU time

## The problem

At 200,000 new rows a second the indexers took about 400 CPU seconds in `bench/reference.py`, or 36 µs for each new row. Release 0.1.0 took 210.

All figures here are single runs on four cores of a busy AMD Zen 3 machine, without AVX-512. Code that had not changed differed by a tenth between runs. The full command was not run.
Two indexers with `--least-table-rows 20000000` took nine commits of 200,000 rows of 256 dimensions beside 2M rows, with relabelling and a compaction. Eight of the commits merged, about the share that does in the full command.

A new row was read from Parquet 2.1 times, built 1.9 times, and entered into a run and a level 1.9 times, before merges of those. It caused 566 bytes of index, of which about 200 stay.

## Where the time went

The numbers are CPU µs for each new row, from `perf record -g`. The second column is after the first commit of kernels, and the third after the threads, the sorts and the join.

| Job | Before | Kernels | All | What changed |
|---|---|---|---|---|
| Zstandard | 2.7 | 2.4 | 1.2 | The join |
| The rest of Parquet | 1.5 | 1.3 | 0.7 | The join |
| Page maps | 1.1 | 0.2 | 0.2 | The lengths of Huffman codes are summed with AVX2, and not byte by byte |
| Fingerprints | 0.5 | 0.4 | 0.2 | A label that repeats is hashed once, and the join copies them |
| Rotating, holding and encoding vectors | 3.6 | 2.6 | 1.3 | Rows are read where they wait, passes are fused, and the join |
| Streams, cells, outliers and stretches | 2.2 | 1.6 | 0.8 | A radix sort, `popcnt`, signs by `movemask`, and the join |
| Text parts | 1.9 | 1.6 | 0.9 | A word's key is one masked load, and the join merges postings |
| Filter parts | 1.2 | 1.1 | 0.4 | A radix sort, and the join merges keys |
| A segment's share of a run | 2.9 | 1.1 | 1.2 | One pass without branches deals the rows and finds the peaks |
| Merges of runs | 1.4 | 1.1 | 0.5 | Whole groups are shifted, and a short list allocates nothing |
| Marks, sets and shards | 3.0 | 2.5 | 2.2 | Eight rows share a product's loop, and sets are dealt in larger lots |
| HTTP, and the SHA-256 of uploads | 1.7 | 1.5 | 1.3 | The join reads a fifth of the bytes |
| Threads, the runtime and the rest | 3.7 | 3.1 | 2.1 | Only clustering wakes the pool. Each batch of 900 rows used to, three times |
| **All, by the processes' clocks** | **28.4** | **21.8** | **13.6** | |

| Other runs | Before | After |
|---|---|---|
| A first indexing of 2M rows, which has no merge, CPU s | 24.3 | 15.4 |
| The same ingest as 6,667 interleaved streams, µs a row | 38.7 | 30.2 |
| `reference.py --ingest 50000 --upkeep` on 2M rows, with all processes on the four cores, CPU s | 92 | 52 |
| Commit to searchable there: median and p99, s | 3.2 and 6.5 | 3.6 and 7.0 |

A further run of the last had a p99 of 10.7 s while the machine was full. A build no longer pushes its vectors and texts side by side, which may account for some of the difference.
The join was not timed alone. The first indexing suggests that ingest would take about 18 µs without it.

But for the join, the built bytes are the same. The old and the new program indexed an ordered, an interleaved and a shuffled table, and their segments, fingerprints, page maps and shards were compared block by block.
They differed only in checksums, and in up to 36 bytes of a header, which were taken for its random names and copies of checksums. A run numbers its segments in an order that varies, so the old writer of postings was instead run beside the new one in the directory's tests.

## Joining in place of building again

Where episodes arrive one after another, the builder clusters 32,768 rows at a time. So a merge read every row again to give it the cell that it had.

The obstacle was the segment's centre. A centroid is rounded relative to it, and its rows' codes are relative to that rounded centroid.

| Option | Verdict |
|---|---|
| Round the centroids again for one centre | Not built. It moves each row by about 0.7% of its centroid's length, which no stated error covers |
| Several centres in a segment | Not built. Every search would need an arm for each |
| A centre of zero where the data allow it | Not built. Real embeddings share a large mean |
| Read Parquet again, and keep only the clustering | Not built. It would save about a quarter of what the join does |
| Offer new segments the centre of the directory's tree | Chosen. A segment takes it if its rows are ordered, and its own centre is within a quarter of their distance from that |

A merged segment already took its centre from its first 32,768 rows, so the tree's is no worse. It is a hint beside the task and no part of its name, and a build goes on without it.

A join puts the cells end to end, and merges texts and filters from their postings. It reads no data file. Dead rows stay behind a mask, since a cell without them would no longer have its centroid for a mean, which its marks assume.
A merge builds again as before in any of these cases:

- The centres differ, as they do when the data drift or the tree has just been trained again.
- An input has under 32,768 vectors, small cells, or rows that are scattered over its files.
- More than an eighth of the rows are dead.
- There are several vector columns, supplements, or filters on the elements of lists.

The corpus's option `joined` builds each segment from commits of about 33,000 rows. It ran on the 106 cases whose rows arrive in order, with `--seed 352 --segment-rows 100000 --ranker directory`, six of them at 400,000 rows and the others at 200,000.
None of the 3,237 kinds was under 0.97. A hundred cases also ran without the option, and 70 of those differed, so the others were never joined. Over those 70, the marks, entries, cells, rows and blocks that a query reads changed by 0.2% at most in sum, and by up to 8% in one case.
The stretches rose by 0.3% in sum, and several times in three cases. The corpus offers the first commit's centre, and not a tree's. It was not run on larger tables, or on the real frames.

## What gained little

- Fusing the signs into the Walsh-Hadamard transform took it from 0.73 to 0.54, where a count of its instructions had promised 0.3.
- The first rewrite of merges of runs shifted whole groups, and saved only a sixth. Most lists have a few rows, so the time was in setting up each one's reader.

## What is left

The limits are estimates from bytes and instructions, at about 3 GHz.

| Job | µs | Limit | What it would take |
|---|---|---|---|
| Zstandard | 1.2 | 0.7 | A Huffman decoder of our own, with more streams in step |
| The rest of Parquet, page maps and fingerprints | 1.1 | 0.4 | No copy from a page to its batch |
| Vectors | 2.0 | 1.0 | Rounding a row once, while it is in the cache |
| Text and filter parts | 1.3 | 0.6 | |
| Runs | 1.7 | 0.6 | A joined segment's postings are dealt again, though its inputs' runs have them |
| Marks, sets and shards | 2.2 | 0.9 | A joined segment has its inputs' cells, so their entries and marks need only new numbers |
| HTTP and SHA-256 | 1.3 | 0.7 | |
| Threads and the rest | 2.1 | 0.5 | Part is polling, which this slow ingest exaggerates |

Interleaved streams are never joined, since a merge gives them better cells. Of their 30 µs, about 4 are further products between rows, probably for their cells' tours, and up to 2 are the temporary file in which a large batch waits. [Those have since been cut](indexing-a-fleet.md).

The bytes that are written for a new row are unchanged, so query nodes still take in each row's cells twice. A node could make a joined segment's cells from the copies that it holds.
