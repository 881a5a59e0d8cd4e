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

## The cost of each kind of filter

A filter takes one wave of reads. A segment whose range of values settles the answer takes none.

Comparisons of `::DATE`, `date_trunc`, a map's value or a time plus days become ranges of the column's values, and so does
`LIKE 'prefix%'`. They cost what a plain comparison does. `lower`, `upper`, `floor`, `%`, a column plus months, `ILIKE` and other patterns
test each distinct value of the column. That is quick for a label, but it reads the whole index of a column of unique values.

A vector search tests its filter and its words on the rows of the cells that it scans, and on no others. That takes about 2 µs a segment and 0.25 µs a cell,
by the example `cell_cost` on a busy EPYC. A range, a list or a pattern is found once for each segment, and then kept in memory.

These figures come from `cargo run --release -p lakepin-segment --example filter_speed`: ten segments of a million
generated rows in 200-frame episodes, on one thread of a busy 32-core Xeon, with the index's bytes in memory.

| Column | Bytes a row | Build, ns a row |
|---|---|---|
| A label or flag that is set by episode | 0.03 to 0.12 | 50 |
| Ascending id | 1.1 | 50 |
| Timestamp with jitter | 4.1 | 55 |
| Random float, double | 5.2, 9.3 | 90, 110 |
| Unique URI | 8.3 | 715 |

| Query, parsing included | ms |
|---|---|
| `model = 'v7' AND reviewed`, seen before | 0.01 |
| One id, one URI | 0.03, 0.2 |
| A new time window of 1% or 30% of the rows | 0.2 to 0.4 |
| A new threshold on a random float | 1.7 to 2.4 |
| `IN` with 1,000 or 100,000 scattered ids | 14, 250 |
| Facets of 8 values, of 50,000 | 0.7 to 1.2, 3.5 |
| The newest ten of all rows, of 100 scattered rows | 0.13, 5 |
