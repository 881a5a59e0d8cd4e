# Sets of rows

## Problem

Every query computes something like `word AND model AND reviewed` minus a mask in each segment, and then counts the
matches in each cell of about 128 rows. The budget for that is about 0.3 ms over ten million rows.

## Options

- **Roaring.** Compact, and well kept. Counting by cell means visiting every row, or a rank query for each cell.
- **Plain bitmaps.** Not built: a rare word would cost 125 KB in each segment of a million rows.
- **Bitmaps or sorted lists, by density.** Not built: an episode's rows are neighbours, and a list spends a step and
  four bytes on each, where a word covers 64.
- **Bitmaps that leave out empty words** when fewer than a quarter hold a row. One kind of loop serves both forms.

`examples/filter_speed.rs` times the whole expression with its counts, on ten segments of a million rows. Roaring has
its run containers, intersects the word first, and counts by visiting rows. Microseconds, lowest and highest median of
three runs on a machine with more busy threads than cores:

| Rows with the word | Shape | Words | Roaring |
|---|---|---|---|
| 0.2% | runs of 70 | 113 to 149 | 49 to 58 |
| 2% | runs of 70 | 188 to 206 | 245 to 248 |
| 20% | runs of 70 | 433 to 575 | 1,626 to 1,644 |
| 0.2% | scattered | 234 to 318 | 160 to 221 |
| 2% | scattered | 588 to 846 | 545 to 639 |
| 20% | scattered | 491 to 748 | 3,893 to 4,231 |

## Choice

Words. Roaring wins for rare words, by 0.1 ms at most, and loses by up to 3.5 ms for common ones. The tail matters more.

The guess that words would win everywhere was wrong. Their rare-word figures include `model AND reviewed` over all rows,
since a filter is evaluated before it meets the text. A filter that tests only labels is therefore kept whole in the
memory cache, which took `model = 'v7' AND reviewed` from about 300 µs to 10 µs. The table above is without that cache.

The stored form is our own too: varint runs, or the bitmap if that is shorter. Most postings of an id or a rare word are
one row, which takes three bytes, and roaring's portable format has 16 bytes of header before its first row.

The search later came to need only the cells that hold a match, and the example now times that. Sparse sets also gained an index
of their words. See [warm-vector-search.md](warm-vector-search.md); the table above is from before both.
