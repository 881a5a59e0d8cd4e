# Knowing a row again after a compaction

## The problem

A compaction or a copy-on-write moves rows to new files. Indexing them again would stop the service for
too long, so segments must be pointed at the new places, at a quarter of the CPU of indexing or less.

## Options

| Option | Stored a row | Works for | Cost |
|---|---|---|---|
| A 128-bit hash of the indexed values, stored | 16 bytes | Every table | One scan of the new files |
| The same hash, computed from the old files when needed | nothing | Only while the old files exist | Two scans |
| v3 lineage, with the hash where it is not valid | 16 bytes, plus the row id and sequence number | v3, if the engine keeps it | One scan, without decoding and hashing |

The design called for lineage where it is valid. It saves less than expected, because a new file needs a page
map whichever way its rows are matched, and that means downloading and decompressing the vector column.
A profile of compacting 1M rows of 256 dimensions (`bench/indexing.py --parts compact`, `perf` with call
graphs):

| Share of the indexer's CPU | |
|---|---|
| Decompressing pages | 25% |
| Proving which blocks decode alone | 12% |
| Reading from the store, copying and page faults, matching, row maps, the rest | 49% |
| Decoding values | 7% |
| Hashing | 7% |

Lineage would save at most the last two lines, for a second code path, more bytes a row, and trust in each
engine's bookkeeping. It would also miss rows whose unindexed columns were updated, which the hash matches.
It was not built.

## The choice

The stored hash. It is a sum of one hash a column, seeded with the field id, over values widened to one type
a kind. So it survives renames and promotions, and a null column adds nothing. Equal rows are matched as a
multiset: a segment cannot tell them apart, so any pairing is right. The 16 bytes are in an object that query
nodes never read, and count in the index's 213 bytes a row.

The same matcher has three more uses, which would otherwise each need code: rows that come back because a
delete file was dropped, rebuilding a lost segment or page map, and a merge whose inputs changed meanwhile.

## Measured, and missed

On a shared 32-core machine under a load of 40 to 75, 1M rows:

| Run | Indexing, CPU s | Compaction, CPU s | Share |
|---|---|---|---|
| Whole-page maps | 17.0 | 5.8 | 34% |
| The same again | 15.2 | 5.9 | 39% |
| With proofs of single blocks | 22.2 | 6.2 | 28% |
| A later build, on two indexers | 11.9 | 5.2 | 44% |

Later, at 10M rows, three alternating runs each on eight cores of a busy machine. In between, code lengths came to be summed with
AVX-512 (9% of a compaction to under 1%), and the hash table gave way to plain chains that try the next place first (10% to about 3%).

| Build | Indexing, CPU s | Compaction, CPU s | Share | Published after, s |
|---|---|---|---|---|
| 232ee13 | 62, 65, 60 | 29.6, 28.9, 26.9 | 48%, 45%, 45% | 13.7, 11.2, 11.2 |
| d43dee0 | 59, 54, 51 | 24.1, 22.7, 24.6 | 41%, 42%, 48% | 8.4, 9.1, 9.3 |

What is left is libzstd (35%), the kernel's receiving and waking (about 20%) and copies (9%). Those alone exceed a quarter of
indexing. Both the hash and the page map's pieces need the decompressed vectors, so only lineage together with whole-page maps
would avoid them, and then every query on a compacted file would read whole pages.

The target of a quarter is missed. The scan is most of a compaction, so anything that speeds up only the
segment builders makes the share worse. Publishing v3 compactions from lineage alone, with the page maps made
afterwards in the background, would cut the delay but not the CPU.
