# The filter index

## Problem

Any predicate must take one wave of reads. Rows are numbered in cell order, so a time window or a threshold on a score
is scattered over the whole segment, and its cost by postings grows with the rows that match.

## Options

- **The text dictionary, with a posting for each value.** Not built: three lengths, the rest of the key and a row come
  to 7 to 10 bytes for each unique timestamp.
- **Bins:** up to 2,048 keys as steps over a common divisor, with lone rows as distances. The header has each bin's span.
- **Bins and bit slices** over up to 127 bands of bins. A range takes its inner bands from seven bitmaps, and reads bins
  only at its ends.

`examples/filter_speed.rs`, ten segments of a million rows, new literals each time. The first column is the same code
with `SLICED_MIN_BINS` out of reach. The machine had more busy threads than cores, most of all in that run.

| | Bins | Bins and slices |
|---|---|---|
| Time window of 1% | 0.9 ms | 0.23 to 0.31 ms |
| Time window of 30% | 6.3 ms | 0.30 to 0.45 ms |
| Threshold on a random float | 52 ms | 1.7 to 2.4 ms |
| Newest ten of 100 scattered rows | 46 ms | 5.1 to 5.6 ms |
| Bytes a row: id, timestamp, float | 1.04, 4.04, 4.31 | 1.13, 4.13, 5.19 |

## Choice

Bins and slices. Slices of a column that follows time are runs, and cost 0.09 bytes a row. Labels have none.

Sorting through the slices alone was a mistake: the newest ten of all rows took 2 ms, spent in splitting ten million
rows seven times. Trying the first two bins before the slices takes 0.13 ms, and still two waves at most.

Bins are parsed for each search and never kept. A parsed bin is several times its stored size and most look-ups never
repeat, so the cache keeps the resulting rows instead.

Unique strings are the weak case: 0.7 µs a row to build, since each is hashed, copied and then sorted through a pointer.
