# Row maps

## Problem

Rows are numbered in cell order, so their addresses come in runs at best, and after a compaction that sorts the table
they are random. Three readers need them: a vector search (the rows of a few cells, in the same wave as the cells), a
delete (from positions to numbers), and every tie or unranked query (the lowest addresses of a set of any size).

## Choice

Sorting the files and laying them end to end makes an address one integer that sorts rightly. A run of consecutive
addresses then has one value of `ordinal - row`, so a block of 1,024 rows stores where runs start and one bit-packed
value a run. Random rows are runs of one, so there is no second encoding.

A second copy in address order would make "the lowest addresses" a plain scan, but it doubles the map, and a sparse set
would scan most of it. Instead the header holds each block's lowest and highest ordinal. Blocks are visited by their lowest
until none can improve the answer. Cold, a block that is missing stands in with its highest ordinal. So the search
still knows where to stop, takes one wave, and reads one block of a map whose rows are in order.

## Measured

`examples/text_speed.rs`, ten segments of 1M rows, warm, on a busy machine. Only this design was built.

| Numbering | Bytes a row | Ordering the ties of a one-word top 10 |
|---|---|---|
| Shuffled runs of 50 rows | 0.09 | 47 µs |
| Every row shuffled | 2.54 | 85 µs |

The worst case seen was 0.1 to 0.5 ms, for the large ties of 10M rows drawn from 198,431 sentences.

## In detail, as of commit 6fa6e016

### The layout of a row map

A row map gives each of a segment's row numbers an address: a data file and a position. Compaction writes a new one.

The header lists the files in sorted order. A row's *ordinal* is its position if those files are laid end to end, so it is one integer that sorts as
the address does. A block covers 1,024 row numbers, and stores them as spans of consecutive ordinals. It holds the set of rows at which a span
starts, and a packed list with one value for each span. A deleted row may have no address.

The header also holds each block's lowest and highest ordinal. Ties and unranked queries are ordered by address, and use these bounds
to visit blocks in order and stop early.

A row map of 8,192 spans or more also lists them in the order of their ordinals, in blocks of 2,048. The indexer finds a
deleted row there with one read.
