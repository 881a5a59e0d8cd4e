# What ingest costs a query node

## The problem

At the user's rates a query takes about 16 CPU ms, and 9 or 10 without ingest. From a compaction on, the nodes need several more cores. Neither had been traced.

## How it was measured

Four nodes and two indexers shared five cores, on the reference table of 20M rows. They got a fifth of the user's rates: 160 queries and 40,000 new rows a second, with relabelling and a compaction of 2.25M rows.
Other programs kept the rest of the machine busy, and the build had no link-time optimisation. Samples of the nodes' stacks were sorted by their work, for every two seconds.
The segments of the table and its large files are not scaled, so a move of one weighs five times as much as at the full rates. The copied catalog also left the index without commits.

| CPU ms a query, at e9194374 | Before the first commit | Mean with ingest | In the compaction's worst 2 s |
|---|---|---|---|
| The stripes: lists and probes | 2.3 | 2.2 | 2.4 |
| The segments: scans | 2.4 | 2.7 | 2.8 |
| Fetching rows | 0.8 | 0.8 | 0.9 |
| The coordinator, with HTTP | 1.8 | 1.8 | 1.8 |
| Calls, with the copies that they carry | 0.9 | 1.3 | 1.1 |
| Decoding and packing narrow columns | 0 | 1.9 | 12.5 |
| Writing, reading and mounting copies | 0 | 0.8 | 1.3 |
| New pages of memory | 0 | 0.5 | 1.1 |
| Other system calls, and the rest | 0.8 | 1.1 | 1.9 |

**The searches hardly get dearer.** The rise is work for new bytes, and after a compaction nearly all of it packs narrow columns.
Single runs ranged from 11.6 to 15.0 ms, mostly by the price of new pages, which the host of this virtual machine takes back when they are free.

## Narrow columns

A file's columns are copied by the owners of every segment that has rows in it. So a row is packed twice when it is new, up to twice more when its segment is merged, and on every node after a compaction.
By its CPU time, each compacted row was packed about seven times on four nodes, because every background copy had its own list of loads.

| Change | Gain |
|---|---|
| All background copies share their loads, and join those of queries. Both owners of a new file load it as queries do | With the next one, a mean of 1.9 ms became 1.1, and the compaction's 10 CPU s became 5.3. They were not timed apart |
| Pieces are packed by LZ4 until the disk has once lacked room, and by zstd from then on | See the next table |
| Signs come from the page cache, without first reading all of their segment | Within the noise |

| A piece of `notes`, in a prototype | Bytes a row | Packing, ns a row | Reading a piece, µs |
|---|---|---|---|
| zstd at level 1 | 17.3 | 330 to 370 | 4.7 |
| zstd at level -1 | 25.4 | 190 | 1.9 |
| LZ4 | 26.2 | 85 | 1.0 |
| FSST, with a table for each page | 14.6 | 310 to 410, of which half trains | 1.1 |

Most of zstd's time builds entropy tables for 1.3 KB. FSST is the smallest and reads quickly, but would need a second codec for repeated values and for small pages.
LZ4 alone would undo [the gain on small disks](narrow-pieces.md). Packing once in the indexer would put row fields into the index, which is a second copy.

## Commits move old segments

The bound on a node's load [rises in steps](placement.md) as the table grows, and each step places the last quarter of the segments anew. One run moved six copies of 207 MB while 660 MB of index arrived, and its worst seconds were those.
The real placement was then run on a table that grows by half, in commits of 200,000 rows. *Moved* is the bytes that change owners for each new byte of the two copies. Loads are those of the fullest node, as multiples of the mean.

| 32 nodes in three zones, 125 segments | Moved | Disk | Queries without a zone | Shares that a leaving node moves |
|---|---|---|---|---|
| As it is | 2.28 | 1.12 | 1.19 | 6.0 |
| Steps twice as large | 1.66 | 1.13 | 1.21 | 5.2 |
| Four times as large | 1.17 | 1.16 | 1.24 | 5.1 |
| No bounds on who leads and who inherits | 1.38 | 1.08 | 1.25 | 4.0 |
| No bounds at all | 0 | 1.79 | 1.72 | 1.8 |

Four nodes without zones move 0.45, six in three zones 1.1, and twelve 1.8. Every variant pays for fewer moves with a worse loss of a zone, so **nothing was changed**.
By arithmetic the moves take under one core of 128 at a billion rows, but they come in bursts. A placement without them needs state: the root would give each segment a slot, which a later one reuses, and nodes would be dealt the slots in order.
A change of the members would then move more. That is not built.

## What did not help

| Tried | p99 in ms, one run each |
|---|---|
| Nothing | 193, 166 and 177 |
| Indexers at a niceness of 10 | 162 |
| Indexers with time slices of 100 ms | 245 |
| The same, and nodes with slices of 0.7 ms | 254 |

The noise of new pages hid any effect. Outside the vector stages, no function of a query's own work has over 1.4% of the profile.

## Exports

`mine` and an export of 220,000 rows with two short lists of floats, 21 MB, ran on one node and the slow store. PyIceberg's scan takes 0.7 s. The later figures are of a development build, and so too high.

| | Before | After |
|---|---|---|
| `mine` | 4.1 to 4.3 s, and 1.8 CPU s | 0.9 to 1.0 s, and 1.0 CPU s |
| An export | 8.2 to 9.3 s, and 1.8 CPU s | 3.1 to 3.2 s, and 1.4 CPU s |

Each row walked its page's splice from the start, which took half of the CPU time. And rounds of 1,024 neighbouring rows read the same pages in thirteen waves. An export still takes a wave for each page of 10,000 rows.
A filter of 9,000 intervals takes 180 to 210 CPU ms, of which 71% parse and bind its SQL, so that cost follows its text. A thousand hits by episode take 150 ms, in a flat profile.
