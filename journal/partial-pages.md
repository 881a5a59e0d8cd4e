# Reading one vector from part of a page

## The problem

A query reranks about 15 rows by their true vectors, which lie only in the table's Parquet. A default page is 1 MiB, and
decompressing one takes about 1.4 ms. The whole query has 3 CPU ms, and at 800 queries a second whole pages are up to
12 GB/s.

## Options

One random row, uncached, file in memory, 100,000 rows a file. CPU time is the median of three alternating runs of
`examples/row_fetch.rs` (range in brackets), on a busy machine with an Intel Xeon. "Page" is commit 1680b71. "Block" is one run
of `experiments/zstd_blocks.py`, which times only libzstd, and gives the share of bytes in blocks that decode alone.

| File | Page | Block | Piece |
|---|---|---|---|
| PyIceberg's settings, 256 | 1,010 KB, 1,574 µs (1,404 to 1,592) | 100%, 120 KB, 140 µs | 3.8 KB, 23 µs (23 to 23) |
| the same, 768 | 1,014 KB, 1,493 µs (1,363 to 1,505) | 100%, 118 KB, 142 µs | 12.6 KB, 44 µs (43 to 47) |
| the same, MiniLM 384 | 992 KB, 1,376 µs (1,336 to 1,410) | 72%, 119 KB, 143 µs | 8.4 KB, 46 µs (35 to 46) |
| the same, 256, once 16-bit | 1,052 KB, 1,732 µs (1,528 to 1,830) | not measured | 81 KB, 94 µs (93 to 97) |
| Spark 3.5, 256 | 933 KB, 1,462 µs (1,432 to 1,557) | 100%, 118 KB, 146 µs | 6.5 KB, 27 µs (27 to 39) |
| Spark, 768 | 1,052 KB, 1,588 µs (1,586 to 1,595) | 100%, 118 KB, 136 µs | 14.6 KB, 47 µs (46 to 50) |
| Spark, MiniLM 384 | 979 KB, 1,644 µs (1,446 to 1,655) | 70%, 116 KB, 140 µs | 9.1 KB, 39 µs (35 to 49) |
| pyarrow at level 3, 256 | 966 KB, 1,587 µs (1,534 to 1,621) | 98%, 46 KB, 57 µs | 14.3 KB, 32 µs (29 to 33) |
| the same, MiniLM 384 | 933 KB, 1,371 µs (1,284 to 1,393) | 64%, 44 KB, 55 µs | 13.2 KB, 36 µs (30 to 39) |
| `parquet` crate at level 3, 256 | 967 KB, 1,433 µs (1,381 to 1,442) | not measured | 14.7 KB, 28 µs (27 to 30) |
| the same, 768 | 977 KB, 1,642 µs (1,372 to 1,653) | not measured | 15.8 KB, 42 µs (42 to 44) |

Pages of 16 KiB, read whole, cost 15 KB and 33 µs at 256 dimensions. They need the writer's cooperation, and pieces of
default pages do as well.

**Blocks** look fine on synthetic vectors and fail on real ones. The MiniLM vectors embed robot instructions, 19% of
which repeat an earlier one. One match that reaches into an earlier block spoils a block, so about 30% of rows would still take the page,
and the mean would be near 500 µs. A block of a dictionary-encoded page is also useless without the dictionary.

**Pieces** treat a page as its literals plus a *splice*, which says where matches interrupt them. The indexer has the
decompressed page, so it never decodes Huffman codes: it parses the sequences, and sums code lengths to find bit offsets.
A short match is stored in the splice. A long one, such as a duplicate vector, is resolved at index time to the literals
that it copies, so a fetch never follows a chain. None of 2,000 fetches took a whole page, in any of the files above.

PyIceberg's first 2 MB of floats are dictionary-encoded: 2,048 rows at 256 dimensions, or 41% of a file of 5,000 rows. A
dictionary lists values as they first occur, so a row is a range of it, except for about one float a row that occurred before.
That is again a splice, onto the dictionary's own pieces. It raises such a file's map from 2.5 to 5.4 bytes a row, and cuts
its fetch from 1,857 to 31 µs.

## The choice

Pieces, with the whole page as the only fallback. A step for blocks between the two would serve only blocks that are full of
matches and yet refer to nothing outside themselves.

The price is about 0.3 µs a row at index time (2.0 to 2.2 with PyIceberg's settings, 2.1 to 2.5 at level 3), 2.5 bytes a row of
memory at 256 dimensions, and a parser for zstd's block format.

That parser is not trusted. The checksum of a piece covers what it *decodes to*, as taken from libzstd's output, and the
splice is copied from that output or compared with it. A bug in the parser can cost a second wave, but not give a wrong
vector. A checksum of the stored bytes would let decoding stop at the row's end, which would save perhaps 5 µs.

## Wrong guesses

- The first plan kept every Huffman table in memory. At level 3, newer versions of libzstd cut floats into much smaller
  blocks, each with a table. A table within 48 KiB of its block's end is therefore read with the piece, which is why level 3
  reads 14 KB.
- "Level 3" does not predict the layout. Spark 3.5 bundles libzstd 1.5.5, whose blocks at that level are full-sized.
- Vectors that were once 16-bit floats never leave the dictionary, and their indices are in no order, so the splice
  does not apply. They needed a third kind of recipe: entry points into the bit-packed indices, and the small dictionary read whole.

## In detail, as of commit 6fa6e016

### Part of a page

Floats barely repeat, so zstd finds few matches in them, and stores nearly all their bytes as Huffman-coded literals. Decoding those can start at any symbol whose
bit offset is known. The page map therefore divides such a page into *pieces*. It holds each piece's bit offset and a checksum of its decoded bytes. It also holds the Huffman tables that lie far
from their pieces, and the few bytes that came from matches. This also covers Snappy, uncompressed pages, data pages v1 and
v2, null vectors, exact duplicates and dictionary-encoded pages.

A fetch reads the whole page instead when:

- the page is under 32 KiB, or the fetch wants about a third of it;
- the codec is gzip, Brotli or LZ4, or the values are byte-stream-split;
- the page has so many matches that describing it would take over 1/64 of its size;
- the row spans two pages, holds a null, or overlaps a long run of one value, such as zeros;
- a piece fails its checksum. The page's own checksum then tells whether the file has changed.

`lakepin doctor` finds vector columns that are read whole, and names the setting that helps. This is what a query reads for ten vectors of 256 dimensions
(`bench/fleet_table.py odd_vectors --dimensions 256 --layout …`):

| Vectors | In pages of 1 MiB | In pages of 16 KiB, with dictionaries of 4 KiB |
|---|---|---|
| Floats, zstd | 0.04 MB | |
| Floats, gzip | 7.4 MB | 0.15 MB |
| Floats, byte-stream-split | 7.2 MB | 0.15 MB |
| Doubles that were floats | 6.3 MB | 0.09 MB |

### Cost

One random vector from a file of 100,000 rows, uncached, with the file in memory. CPU time is the median of three runs
on a shared Intel Xeon with AVX-512, and leaves out the HTTP client.

| Writer | Vectors | Read | CPU | Scan and map, CPU a row | Map, memory a row |
|---|---|---|---|---|---|
| pyarrow 27, PyIceberg's settings | 256, synthetic | 3.8 KB | 23 µs | 2.2 µs | 2.5 bytes |
| | 768, synthetic | 12.6 KB | 44 µs | 6.1 µs | 4.3 bytes |
| | 384, all-MiniLM-L6-v2 | 8.4 KB | 46 µs | 4.2 µs | 3.1 bytes |
| | 256, once 16-bit floats | 81 KB in 2 requests | 94 µs | 1.7 µs | 1.3 bytes |
| the same, a file of 5,000 rows | 256, synthetic | 6.2 KB | 31 µs | 4.6 µs | 5.4 bytes |
| the same, 16 KiB pages | 256, synthetic | 15 KB | 33 µs | 1.8 µs | 1.6 bytes |
| Spark 3.5, zstd | 256, synthetic | 6.5 KB | 27 µs | 2.7 µs | 2.4 bytes |
| | 768, synthetic | 14.6 KB | 47 µs | 5.4 µs | 4.3 bytes |
| `parquet` crate 58, zstd level 3 | 256, synthetic | 14.7 KB | 28 µs | 2.3 µs | 2.8 bytes |
| | 768, synthetic | 15.8 KB | 42 µs | 6.4 µs | 7.6 bytes |

A cached narrow value costs one read of the cache's disk. The reference table's narrow columns take about as much of that disk as of their Parquet files. A page whose repeated texts come to over 16 MiB is not cached, but read from the store each time.

A query pays for each column that it selects, and by default it selects every narrow column. On a table of 1,500 columns, ten rows take over 100 CPU ms if the disk holds
the columns, and over 200 MB from the store if it does not (`bench/fleet_table.py many_columns --rows 100000 --rate 2`, with and without `--roomy`). Name the columns that you need in `select`.

```sh
python crates/pages/examples/row_fetch_files.py /tmp/files    # needs numpy and pyarrow
cargo run --release -p lakepin-pages --example row_fetch -- /tmp/files/*.parquet
cargo run --release -p lakepin-pages --example row_fetch -- --rewrite /tmp/files/256-pyiceberg.parquet
```

The script also takes real embeddings as a `.npy` file. Spark's files are its `level3` files, read and written again by Spark.
