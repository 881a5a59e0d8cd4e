# Ranking by BM25

## Problem

Scores must equal a scan's, ties go by address, and a top 10 over 10M rows should cost under 1 ms. A word drawn from the
notes matches a million rows on average, so scoring them all is out. Three things rule out the usual block-max index:

- Its bounds assume the segment's own average length, and ours comes from the snapshot at query time.
- Short notes have few distinct scores. Nearly every block holds a short row, so block bounds would be nearly equal.
- A block whose bound equals the tenth score cannot be skipped, since it may hold a tied row with a lower address.

That is reasoning: block-max was not built. Nor was a copy of each term's rows in score order, which at 4 bytes a
posting would take about half of a 1 GB cache for 10M notes.

## Choice

A score depends only on the length and the counts, so rank *sets*: split the matching rows by length class, then by each
term's count, best bound first, in one queue over all of a node's segments. What is left at the end is a tie, as a set.
The index stores no bounds at all. Each term's highest count by class is derived when its repeats are decoded.

## What was tried

Mean µs to rank a top 10, warm, on 10M ALFRED sentences (`examples/text_speed.rs`). These are single runs on a shared
machine, so differences under about 30% mean little. Memory is all that 1,400 queries left in a cache without a limit.

| Version | 1 word | 2 words | 3 words | `OR` of 4 | Memory |
|---|---|---|---|---|---|
| A. Keep a set for each term, class and count (667a644) | 77 | 520 | 1,478 | 4,252 | 1,442 MB |
| B. Keep sets only for counts of two or more | 156 | 881 | 1,994 | 8,177 | 972 MB |
| C. B, and skip ahead to a later term's repeats before finding a large region (a8bbe95) | 161 | 831 | 1,971 | 5,641 | 972 MB |
| D. C, and keep the first term's set for each class if it is large | 125 | 741 | 1,584 | 4,373 | 1,020 MB |

C stays. A is the fastest with unlimited memory, but the row fetch needs that memory more. D was within the noise on
generated notes, so its extra cache entry was not kept.

**Wrong guess:** that the time went into dense intersections, so that C would beat A. Counting showed about 100 splits
for a two-word query, at 4 to 18 µs each whatever their kind, which points to cache misses. Changing the thresholds (16 or
4 rows to stop splitting; 1,024 or 16,384 to skip ahead) moved nothing beyond the noise.

## The failure: many optional words

Every test passed, and the benchmark had no more than four words. With 12 words joined by `OR`, C took 120 to 180 ms.
With 100, ten queries run twice did not finish in 45 s on any data set. A bound assumes that every word not yet split by is
present, so it falls too slowly, and the regions multiply.

The fix is a budget. A *sweep* bounds every row of a segment in one pass over the terms' rows, and scores the best 64
exactly. Once a segment's splits have cost as much as its sweep would, it is swept. An `OR` of 100 words now takes 0.1
to 0.7 s. Always sweeping long queries would be simpler, but 12 words on episodes' notes take only 1.6 ms by splitting.

An `OR` of 12 words on short texts that never repeat is still slow (120 to 190 ms). Leaving the commonest words out of
the sweep, as MaxScore does, is the next thing to try.

## The sweep's price was too low

On the reference table's BM25 queries, a third of which are an `OR` of three words, sweeps took 42% of the nodes' CPU and
splits 10%. The budget counted the terms' rows, but not the sweep's passes over every row of the segment, so ranking gave
up early. With those counted, no sweep shows in the profile and splits take 18%. A query went from 10.1 CPU ms to 5.1 and
7.8, in alternating runs at 10M rows on a busy machine.

## The cost of each kind of query

This is the cost of ranking in the segments. With nothing cached, matching and scoring take one wave of reads. Warm, they take the CPU
time below: milliseconds on one core to match, find the top 10 and order its ties, over ten segments, without the row fetch. Query words are drawn
from the texts, so common words such as "the" are asked most.

| | Notes | Distinct | Instructions | Long |
|---|---|---|---|---|
| Rows | 10M | 10M | 10M | 300,000 |
| One word | 0.12 | 0.13 | 0.30 | 0.06 |
| Two words | 0.29 | 0.73 | 1.4 | 0.15 |
| Three words | 0.25 | 0.65 | 2.9 | 0.32 |
| Phrase of two words | 0.17 | 0.43 | 0.95 | 0.21 |
| The same, the first time that it is asked | 5.8 | 8.7 | 20 | 10 |
| `OR` of 2 words | 0.58 | 1.9 | 1.8 | 0.29 |
| `OR` of 4 | 1.1 | 9.3 | 6.4 | 0.82 |
| `OR` of 12 | 1.6 | 120 | 190 | 9.0 |
| `OR` of 100 | 270 | 450 | 710 | 100 |
| Index bytes a row | 10 | 31 | 17 | 1,005 |
| Build, µs a row | 0.46 | 1.3 | 0.76 | 40 |

- **Notes:** about 15 words, Zipf over 20,000. An episode of 200 rows shares 11 of them, and the rest change every 10 rows.
- **Distinct:** the same words, drawn afresh for every row. **Long:** likewise, with about 500 a row.
- **Instructions:** the 198,431 sentences of [ALFRED](https://github.com/askforalfred/alfred), drawn at random.

Each figure is the median of three runs' means, on a busy 32-core Xeon virtual machine. The slowest run took up to 1.9
times as long. To repeat them:

```sh
cargo run --release -p lakepin-segment --example text_speed -- notes   # or distinct, long, or a file of lines
```
