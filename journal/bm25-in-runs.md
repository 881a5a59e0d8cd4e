# BM25 in the runs

## The problem

On a billion rows in 503 segments, a BM25 query took 250 CPU ms, which alone was 20 ms of the reference mix. Runs bounded each segment's best score,
but for several words that bound assumes one row with every word's peak. On 60M rows in 120 segments a query still searched 86 of them, each node with
its own cut. With deletes, the statistics asked every segment too.

## The prototype's options

These are a prototype's figures for the search alone, with all lists unpacked in memory and AVX-512, on a billion of the sandbox's notes.

| Layout | Cut | CPU ms | MB touched | Parts opened |
|---|---|---|---|---|
| Segments, lists by count | Each of 32 nodes | 17 | 34 | 443 |
| The same | Shared | 7.7 | 16 | 337 |
| Segments, lists by count and length | Shared | 8.8 | 4.1 | 334 |
| Runs of 32M rows | Each run | 4.3 | 13 | 32 |
| Runs of 250M rows | Each run | 1.8 | 7.0 | 4 |
| The same | Shared | 1.4 | 4.5 | 4 |

Even given the true cut, a tier of short rows proved 11% of answers with 45% of the rows, champion lists proved 1% of `OR`s, and bounds by block of 128
rows left 21,000 blocks.

The small step, a cut shared between segments, was not built in the product. Even with a perfect cut the prototype opens 337 segments, and at 100 µs a
visit and 32 calls that is over 35 ms.

## What was built, and where it leaves the prototype

Runs hold one list for each word, length class and count, and search them best first. Four things differ from the prototype.

- **The run's owner holds masks and row maps.** The prototype let segments test every candidate, and assumed that rows lie in the order of their
  addresses. Real files have random names, so a tie at the last place is spread over many segments, and each would have cost a call. Now five
  queries in six need no segment at all.
- **The run maps its numbers back to rows,** for about a byte a row. Segments could have done that from their lengths, but only after decoding all of them.
- **Lists stay packed,** in groups of 128 differences, on disk and in memory. Unpacked they take 17.8 bytes a row, and a run of 250M rows would not
  fit the memory cache. Packed they take 8.3, the map included.
- **A run may decline.** If it is not on the disk, has spent what a sweep would, or meets a huge tie, its segments rank as before. So cold queries
  keep their waves, and prefixes and wide `OR`s are no worse off.

## What each change gained

The machine was very busy throughout, and one binary's times varied by up to 1.7 times. Each pair below ran alternately or side by side.

All nodes' CPU ms a query, with the row fetch, on 60M rows in 120 segments, three runs and eight nodes. Each figure is 2,000 new queries of the
sandbox's `bm25` kind. Both releases gave the same hits and scores for all of them.

| | `4ed8aed` | With lists in the runs |
|---|---|---|
| No deletes | 18.1, 18.0, 18.8 | 6.0, 5.6, 5.1 |
| Of that, ranking | 12.4, 11.7, 12.4 | 1.8, 1.5, 1.3 |
| Segments visited; calls before the row fetch | 86; 18 | 1.8; 5.3 |
| A third deleted, from the first query after the delete on | 26.6, 24.0, 27.9 | 11.0, 9.9, 8.0 |
| Of that, statistics | 2.8, 2.0, 2.0 | 3.4, 1.0, 0.7 |
| With `model = 'v7' AND reviewed`, 500 queries | 20.2 | 16.0 |
| `limit` 1,000 without fields, 300 queries | 59.0 | 12.4 |

CPU ms of the search alone, warm, in one run of 228M rows. That run was 57M rows joined four times, so its ties are four times their size.

| Change | Before | After |
|---|---|---|
| Pages kept in volumes of 16, prefetching for sparse probes, and a count of smaller numbers left to the compiler to vectorise | 2.05 | 2.20 |
| The same with that count in SSE2, and a guess at the group in place of a binary search | 2.09 | 1.55 |
| All of that, with lists split in batches, alternately on one core | 2.47, 1.63, 1.92 | 1.54, 1.18, 0.89 |
| Asking a run for 6 rows in place of 11 | 1.63 | 1.22 |
| For 3, which is about what a perfect shared cut would give | 1.63 | 0.74 |

So a run is asked for its share of the hits and two standard deviations, and again only if all its rows made it. That gets about half of a shared cut's
gain without a second round for most queries: three runs took 3.1 calls.

**Wrong guesses.** The compiler turned the count of smaller numbers into a vector comparison and then added its bits one by one, which ate the whole gain.
And unpacking looked like the cost, but counting showed a third of the time in 600 sparse probes, at a microsecond each, waiting for the memory
on the way to their pages.

An `OR` of three words is a third of the queries and four fifths of the search. Its rarest word's whole list is probed in the next word's, because a row
with all three could lie in any length class. No bound that was tried avoids that.

## A disk that has nothing ready

A block that the page cache lacks ends a pass, and the search starts again after the wave. It learns of its blocks one by one, so at first it gave up
after two such waves, and would never have become warm on a machine whose disk is larger than its memory. A miss now takes the whole list and up to 2 MiB of
the word's shortest lists, and addresses are found in a step of their own. With nothing at hand, the test's queries take at most 12 passes.

## Statistics with deletes

Counting the dead rows' words when a mask is written would need their text or the segment's whole postings in the path of each commit. Upserts that
touch every segment would then read all postings every few seconds. So the run's owner counts a word when it is first asked for, and keeps the count
for each mask. No segment is asked, but it is not free: with a third of 228M rows deleted, the first 1,500 queries spent 8 to 9 ms each on it. Plain
bitmaps in place of row sets did not lower that. The cost falls as the words become known, and returns only for segments whose masks change.

A table whose every mask changes every second would pay it again and again. Subtracting only the newly dead rows, or counting them from their text in
the indexer, is the next thing to try.

## Building

Dealing a segment's postings into lists takes about 1 µs a row, and merging runs 45 to 60 ns. Inputs and output both stay packed, so the planner allows twice their
bytes, which is 240M rows in 4 GiB. A version does not wait for the copy of a run of over 64 MiB, or each large merge would delay fresh rows by 5 s.

## In detail, as of commit 6fa6e016

### How a ranking is found

The [runs](directory-runs.md#runs) of a table rank many segments at once. A score depends only on a row's length and its count of each word. So a run
holds one posting list for each combination of a word, a range of lengths and a count, and each list has an upper bound on its rows' scores. The run searches the lists with the highest bounds first, and stops when no
remaining bound can beat its last hit. A run's owners also hold the masks and row maps of its segments, so they return only live rows, in their exact order.

| Stage in `explain` | Asks | For |
|---|---|---|
| `statistics` | Runs' owners | The live counts of segments with deleted rows. They are kept until the segment's mask changes |
| `words` | Each run's owner | Its best rows. Each run is asked for little more than its share of the hits, and is asked for more if all that it returned are hits |
| `test` | The owners of those rows' segments | Which of them hold a phrase or pass the filter, and their groups for `distinct_by`. If too few do, the runs are asked for more |
| `rank` | Segments' owners | The best rows of the segments that the runs did not rank |

Segments rank their own rows in these cases. The hits are the same, but the cost grows with the number of segments.

- No run covers them yet, or no owner has the run on its disk. So a cold query takes no more waves than it would without runs.
- The query has a prefix or several columns, or it matches rows that hold none of its words.
- A filter leaves 32 segments or fewer, or passes so few rows that the hits are not found after testing eight candidates for each segment.
- The run has already spent about as much work on the search as the segments would need. That happens with an `OR` of many words.
- One score is shared by more than 65,536 separate ranges of a run's rows.

After deletes, the first query for a word makes a run's owner count that word's dead rows. This takes time in proportion to the
word's rows in the segments whose masks have changed.

The lists take about 8 bytes a row for the sandbox's notes of 15 words.
