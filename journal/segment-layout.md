# The layout of a segment

This is the layout as of commit 6fa6e016. [vector-codes](vector-codes.md), [text-postings](text-postings.md), [filter-index](filter-index.md) and [row-sets](row-sets.md) give the reasons for it.

## Shared encodings

| Encoding | Form |
|---|---|
| Set of rows | ranges of rows as varints, or a bitmap, whichever is shorter |
| Packed list | chunks of 128 integers, each with its least value and a bit width; read in place |
| Dictionary | sorted keys with payloads, in blocks of about 4 KiB. A larger payload has a block of its own. The header holds one key a block, so any key takes one read |

## Segment

A segment numbers up to 2²⁴ rows from zero, in the cell order of its first vector column, or as they arrived if it has
none. It holds one part for each indexed column, named by Iceberg field id: vector parts, then filter parts, then text
parts. It holds no addresses and knows nothing of deletes, so deletes and compaction leave it unchanged.

A vector part is a sequence of cells, and its header holds their centroids. A cell is one block with the signs of all its rows, followed by blocks
that each hold the second layer of 16 rows. [Vector search](vector-clustering.md#what-the-index-holds) explains these terms. The means of their stretches lie apart, in one block for each 1,024 cells.

Rows without a usable vector are numbered last. Each vector column after the first has cells of its own, which do not follow the segment's order of rows.
It therefore also has a block that lists the row numbers in the order of its cells.

A text part has these pieces:

| Piece | Holds | Read for |
|---|---|---|
| Lengths | a packed list: each row's number of tokens plus one, or zero for null | scores; queries that only exclude |
| Rows (dictionary key `term 0x00`) | the set of rows that hold the term | every query |
| Repeats (key `term 0x01`) | the set of rows that hold it more than once, and a packed count for each | scores, phrases |
| Positions (a second dictionary) | a packed list of its first position in each row, and one of all further positions | phrases |

A filter part lists a column's keys in order, each with its rows. A key is a 128-bit integer or a string of bytes, and
a type promotion leaves it unchanged: dates and times count nanoseconds, and a float is its rank among all doubles.

| Piece | Holds | Read for |
|---|---|---|
| Nulls | the set of null rows | `IS NULL`, negations |
| Bins | one common key's set of rows, or up to 2,048 keys with about 8 KiB of rows. The header holds each bin's span of keys | look-ups, the ends of ranges, facets, sorting |
| Slices | a bit-sliced index. Consecutive bins are grouped into up to 127 numbered bands. Slice *i* is the set of rows whose band has bit *i* set. Only for scalars with 64 keys and 8 bins or more | wide ranges, sorting few matches |

A list or a struct that holds a filter column has a filter part of its own, under the negative of its field id. Its key is the list's length, or 0 for a struct.

A filter part of at most 4 KiB and a third of a byte a row is also copied into the header, so a query on a small segment's
labels reads nothing. A segment's copies take at most a byte a row. A row map that small is copied into its header too.
