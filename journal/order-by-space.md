# Why the index is not ordered by vector space

## The problem

Segments hold rows in the order of their arrival, so a vector query calls nearly every node that shares one copy of the index. If near rows lay on one node, a query might call a few, and the directory of cells might not be needed.

Two studies tried that apart from each other. **All figures here are the studies', and none is of the product as it runs.** They come from generated rows on busy machines, so trust counts before times. *Arithmetic* marks what was not measured.

| Study | Method |
|---|---|
| Tiles | [A prototype](../experiments/tile-study/README.md) of a whole new index, up to 720M rows, with 32 to 1,000 simulated owners. It counts calls, disk reads and the row fetch, and does not time them |
| Layout | The product's own search at bb048b95, on cells that `experiments/ordered-corpus.patch` puts in the tree's order, and its directory of a billion rows |

## The verdict

**Rows stay in the order of arrival.** A filter leaves few matches in the query's own scene, so its other hits are near by chance, and lie in any direction. They lie in three to seven of 1,000 tiles, but no centroid tells which.
A typical query therefore calls about half of the nodes, however the rows are ordered. The remedy is to keep each copy on few nodes.

The layout study would reconsider if the typical first scan lay in under 50 of 1,000 tiles on real embeddings. Neither study had any.

## The nodes that a query calls

| Study and query | 32 nodes | 250 | 1,000 |
|---|---|---|---|
| Layout, a billion rows, the first scan by arrival and by space: typical, 256 dimensions | 32, 29 | 234, 169 | 781, 465 |
| The same at 768 dimensions | 32, 23 | 210, 118 | 581, 296 |
| The same on the curved model | 32, 18 | 182, 61 | 300, 114 |
| A new frame, 768 dimensions | 32, 7 | 136, 16 | 206, 31 |
| Tiles, 720M rows: typical | 21 | 130 | 458 |
| Tiles: the mix, mean and p99 | 18, 32 | 103, 236 | 347, 899 |
| Tiles, 30B rows with scenes as groups: typical, mean and p99 | 28, 32 | 185, 246 | 651, 881 |
| The same with five times the allowed loss | 26, 32 | 146, 246 | 421, 840 |

## The layout alone saves no CPU time

| The layout study: the mix on 40M rows in 250 segments | By arrival | By space |
|---|---|---|
| Visits to segments | 228 | 183 |
| Calls on 32 and on 250 nodes | 39, 232 | 42, 187 |
| Blocks of the second layer | 357 | 327 |
| CPU ms, without the network | 6.7 | 6.7 |
| A time window's calls on 250 nodes | 28 | 429 |
| Segments that share a file of 400 rows, and of 50,000 | 1.0, 1.3 | 3.2, 169 |
| CPU ms if 32 nodes each search alone | 37 | 53 |

## The prototype of tiles

Flat k-means puts cells into groups of about 11,000 rows, and the coordinator ranks all groups. An owner intersects one bit a cell for each term, scores those cells' signs, and scores the best by a centroid of four bits a value.
Only then does it test single rows. The indexer learns a correction of the stopping rule from pairs of the table's own rows.

| Kind | Recall at 45M, 180M and 720M rows | CPU ms at those sizes | Exponent |
|---|---|---|---|
| `typical-values` | 0.985, 0.989, 0.987 | 1.9, 4.3, 15.2 | 0.76 |
| `typical-like` | 0.991, 0.991, 0.992 | 1.9, 3.8, 13.0 | 0.69 |
| `vector-new` | 0.995, 0.996, 0.993 | 3.1, 6.2, 26.0 | 0.77 |
| `anti-correlated` | 0.990, 0.988, 0.994 | 3.9, 8.6, 21.8 | 0.62 |
| `time-window` | 0.992, 0.995, 0.991 | 1.2, 3.5, 14.7 | 0.90 |
| `prompt` | 0.901, 0.852, 0.895 | 8.7, 23.3, 99.3 | 0.88 |
| The mix, without rare events, BM25 and keys | 0.987, 0.984, 0.987 | 2.2, 4.8, 17.7 | 0.75 |

It takes two rounds in place of 2.6, and by arithmetic saves perhaps a third of the two stages that it replaces. But prompts fail without the marks, which would stay, and on the curved model correlated filters had 0.946.
A cold typical query at 720M rows makes 2,100 reads of 1 GB, so tiles cannot be served from the store.

| Tried within the prototype | Result |
|---|---|
| Intersecting rows' bitmaps first, with no sets of cells | 28 ms in place of 15 for `typical-values` at 720M rows |
| Ranking only the tiles' centroids | 97% of the typical hits need 640 of 1,000 tiles |
| Fixed deviations, without the learnt correction | A recall of 0.67 to 0.91 for most kinds on the curved model |
| Four generations of tiles under one tree | 1.19 times the CPU of one |
| One searcher that shares every bound | 14 rounds. Against it, 32 owners open 1.4 times the groups and read 1.8 times the pages |

## The options that the layout study weighed

These are arithmetic, for a typical query on 30B rows of 768 dimensions.

| | Merges that cluster | A derived level of tiles | Each node searches alone | **As it is** |
|---|---|---|---|---|
| Scan calls on 32, 250 and 1,000 nodes | At least 28, 140 and 350 | The same | 32, 250, 1,000 | 38, 300, 1,200 |
| Rounds before `rows` | 2.5 | 2.5 | 1, for 5.5 times the CPU | 2.5 |
| Bytes a row | 580 | 1,080 | 550 | 550 |
| Compacting 1,000 small files touches | 900 segments | One or two | One or two | One or two |
| A relabel in all segments | 1,900 masks | 1.9M transfers of masks | 1,900 masks | 1,900 masks |
| Training again rewrites | 16 TB | 16 TB | 0.3 TB | 0.3 TB |

That study also found that connections cost more than calls. A round of empty calls to 1,000 nodes took 1,800 to 2,100 CPU ms with new connections, and 123 to 133 on open ones. Relays that held calls for 10 ms took a call from about 80 µs to 30.
It designed such relays for a copy that needs over about 100 nodes. They are not built.
