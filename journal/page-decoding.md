# Decoding pages, and caching narrow columns

## The problem

A fetch wants a few cells of 3 to 8 columns from each of a few files, within about 1 CPU ms a query and one wave. The
`parquet` crate can be given page locations, but it builds a reader for each call, always reads the dictionary, assumes that
pages start with a row, and never shows a page's stored and decompressed bytes together, which the map of partial pages needs.

## Our own decoder

The footer is parsed by the `parquet` crate, and the codecs are the usual libraries. Page headers, levels, value encodings
and the assembly of nested arrays are ours, and one path serves both the scan and the fetch.

Levels are kept as runs of (repetition, definition, count). A vector is two runs whatever its length, so no special path
for "equal-length lists without nulls" is needed, and nulls or ragged lists cost nothing extra.

**A wrong guess:** that the crate's decoding of one level for each float would dominate a scan. It does not; zstd does.
CPU µs a row for seven columns, median of three runs of `examples/row_fetch.rs` (range in brackets), PyIceberg's settings:

| Dimensions | `parquet` crate, no map | Ours, with page checksums | Ours, with the map of pieces |
|---|---|---|---|
| 256 | 2.8 (2.3 to 3.7) | 2.0 (1.9 to 2.1) | 2.2 (2.0 to 2.3) |
| 768 | 8.5 (7.5 to 10.4) | 4.8 (4.2 to 5.4) | 6.1 (5.7 to 7.5) |

Speed alone would not have justified the code. Starting at any page, and seeing its bytes, does.

The risk is misreading a file. The tests write random nested schemas with the `parquet` crate, in every codec, encoding
and page version, and compare scans and fetches with what was written. A file from pyarrow 21 has rows that span pages.

## Narrow columns

Memory is 1 GB for everything at 10M rows, and the narrow columns of the reference table are about 200 bytes a row once
decoded. So they go on the cache's disk.

| Kept on disk as | A cell costs |
|---|---|
| the stored page | decompressing up to 20,000 values and their dictionary (not built) |
| decoded values | one small read, but about 2 GB of disk at 10M rows (estimated, not built) |
| LZ4 pieces of 2 KiB, decoded, with a directory in memory | one small read and 2 µs |

The pieces take 50 bytes a row for the reference table's ten narrow columns, and 0.5 µs a row to make. A load hands the
decoded page to the queries that wait for it before it cuts the pieces, so a cold query does not wait for that.

## Binary columns without an offset index

The indexer must not download them, and a page's place follows only from the header of the page before. Walking the
headers of a 500 MB chunk is 500 dependent reads, or 37 s at 75 ms each: too slow for the indexer and for a query. The first
query that selects such a column streams the chunk in parallel instead, as a scan does, and the owner keeps the map.
The load outlives that query, so a retry succeeds even if the first attempt runs out of time.
