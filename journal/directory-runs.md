# The directory's runs

**Part of the code that this entry describes has been deleted.** Runs no longer hold cells, which have [their own directory](directory-of-cells.md).

## Problem

Every query visited every segment. On 2,004 segments and 16 nodes, one row by its key cost 11.7 ms of CPU, and the newest ten rows 42.5.
[The last section](#what-the-runs-gained) has the figures before and after. The options that lost here were reasoned about and not built,
unless a number is given.

## Who searches a run

- **Every node copies every run.** That needs no call, but the disk cost is multiplied by the number of nodes.
- **Every node reads blocks from the store.** Most words are new to a node, so most queries would wait for one more wave.
- **The owners answer questions.** A bound on BM25 needs the statistics of all runs, so the postings would have to travel anyway.
- **The coordinator searches, and the owners serve blocks.** We chose this. The search is the same code without I/O as everywhere, and what it decodes is
  cached. Only cells are ranked at the owners, since that reads too much to send.

The first design read those blocks from the owners' disks, and from the store when cold. That is a fourth wave, and the tests allow three. So owners
mount the lists, and a ranking on small segments reads their row maps along with the postings.

## Ties

Short notes tie in hundreds of segments, and a query without a ranking ties everywhere. A bound on the key alone then drops nothing. Ties go by
address, but compaction changes addresses, so a run cannot hold them. Each node asks the owners for a segment's lowest address once for each row map.
A filter alone then visits 8 segments of 2,004.

## Random keys

A Bloom filter for each segment costs a probe for each, and at 1% errors wakes 20 of 2,000. One sorted list of (hash, segment) costs one block. Small runs
keep as many bits as large ones need, so that runs merge without reading keys again.

## Wrong guesses

- **BM25's bounds would prune most queries.** On 10M rows in 2,002 segments, an `OR` of three words visited 659 to 2,002, and mostly over 1,600. The bound
  adds up peaks that belong to different rows, and nearly every segment has a short row for each word.
- **Ranking cells in the runs is always better.** On 40,000 rows in 267 segments, the first scan of 256 cells was followed by a scan of all the others,
  which took 4 waves against 3. Small searches now go to the segments.
- **A later stage goes to the same nodes.** Once `like`'s example asked only one segment, the postings were prefetched by a stage of their own. On a busy
  machine the next stage often chose the other owner, and read them again. A query now goes back to the nodes that have read the store for it.

## What release 0.2.0 cost with cells in its runs

These are the kinds of query that the directory of cells and the runs' postings have since taken over. It is one run of each release by
`bench/segments.py`, with 200 warm queries of each kind, on 2M rows of 256 dimensions in 2,004 segments and 16 nodes. The machine was very busy.

| Query | CPU ms in 0.1.0 | CPU ms | Segments visited | Nodes |
|---|---|---|---|---|
| BM25 | 59.3 | 24.7 | 370 | 15 |
| A vector in a time window | 16.7 | 6.4 | 29 | 8 |
| A vector and a narrow filter | 18.8 | 6.5 | 29 | 9 |
| A vector alone | 30.1 | 15.9 | 419 | 16 |
| `like`, a word and a filter | 30.5 | 20.3 | 429 | 16 |
| A text prompt | 34.0 | 53.8 | 2,004 | 16 |

With nothing cached, the reference mix on that table and three nodes takes 820 store reads a query, against 1,297 in 0.1.0. But it takes up to 8 waves,
against 4, so its p99 is 1,253 ms, against 590. That is one run of 268 queries each, by `bench/reference.py` with `--cache-scale 0 --rate 5`.

## What the runs gained

The table gives the CPU time of a warm query on all nodes, beyond what they use when idle. It is one benchmark of release 0.2.0, with 200 queries of each kind, on
2M rows in 2,004 segments and 16 nodes. The column without runs is that of 0.1.0. The 32-core machine was very busy, so only large differences are meaningful.

| Query | CPU ms without runs | CPU ms | Segments visited | Nodes |
|---|---|---|---|---|
| One row by its key | 11.7 | 1.6 | 1 | 2 |
| A filter alone | 19.1 | 2.2 | 8 | 8 |
| The newest rows that pass a filter | 42.5 | 2.7 | 8 | 5 |
| A repeated count with facets | 28.9 | 2.1 | 8 | 8 |

```sh
bench/segments.py target/release/lakepin --rows 2000000 --max-segment-rows 1000 --vectors plain --cache-scale 3 --queries 200 \
  --kind key filter-only newest same-facets
```

## In detail, as of commit 6fa6e016

### Runs

The directory is made of *runs*. A run is an immutable index over many segments, in which a segment takes the role of a row. Each
root names its runs.

| For each | A run holds | Which serves |
|---|---|---|
| Filter column | Its least and greatest value in each segment, and whether it has nulls | Time windows, ordered keys, flags and `order_by` |
| Column with few values in a segment | The segments that have each value | Labels, also under `NOT` |
| Column with many | 36 bits of each value's hash, with its segment | Look-ups by a random key, such as a UUID |
| Term | The segments that hold it, with its number of rows and the pairs of term frequency and text length that could score best | Words, BM25's statistics, and bounds on BM25 |
| Term, length class and count | A posting list of the rows themselves. A *length class* is a range of text lengths | [Ranking by BM25](bm25-in-runs.md#how-a-ranking-is-found) |

A column has few values in a segment if it has at most 64 distinct ones, or one for each 64 rows. Floats and times are not hashed. Integers that fill most of
their range need neither a list nor hashes.

A run is stored as two objects. The *outline* holds each column's least and greatest values and locates everything else, and every node keeps it in memory.
The *body* holds the rest. Like a segment, it has two owners, who keep it on disk. They also keep up to 64 MiB of its lists of terms and values in memory, so that even a cold query does not wait for the store to get those.

A query's coordinator searches the directory itself, and asks the runs' owners for the few blocks that it lacks.

### Building

Indexers build runs in the background, so no commit waits for one. A segment that no run covers yet is asked directly.
`uncovered_segments` in a table's status counts the segments that lack a run, or a
level of the directory of cells.

- A table gets runs once it has four segments. New segments get a run of their own every 3 s, unless there is only one and it has under 100,000 rows.
  Every indexer [reserves capacity](indexer-coordination.md#sharing-the-work) for that work, so it never waits for a merge. A large merged segment gets its run before queries start to use it.
- A run is merged with all smaller ones once it has at most twice their rows, so there are few runs. It
  stops growing when building it would take half of an indexer's `--memory`, or when it reaches 2³⁰ rows or 2 GiB of posting lists.
- A run describes the rows that its segments were built with, so it stays valid after deletes and compaction. It is rewritten once the segments that hold most of its rows are gone.
- A column that is added later gets [a body of its own](supplements.md#the-layout-of-supplements). If that would outgrow the same memory, the run is built again as smaller ones.
- A query that cannot read a run asks that run's segments directly, and the indexers build a damaged run again.

### What queries do with it

| Query | What it asks |
|---|---|
| Any filter or text, and the example of `like` | Only the segments that may match |
| BM25 | Each run, for its best rows. Segments then test those for a phrase or a filter |
| `order_by`, no ranking, or BM25 where the runs cannot rank | The segments with the best bounds first: 8, then 64, and so on. It stops when no other segment can beat its last hit. Ties go by address, so each segment's lowest address is part of its bound |
| A vector | The directory of cells, for the cells of the segments that may pass the filter. If those segments are few and small, they rank their own cells |
| BM25's statistics | The runs. Their owners count the words of deleted rows, and those counts are kept until the masks change |
| `count`, `facets` | The segments that have changed since this node last counted the same thing |

With 32 candidate segments or fewer, a query asks them all at once, since reading the directory or calling twice would cost more.
If one round of calls had to read the store, the next round asks all segments that can still beat the last hit, since each further round could wait for the store again.

`explain` gives `segments_visited` beside the table's `segments`, and the `nodes` of each stage with the `parts` that they were asked about.

### Limits

- Where the runs cannot rank by BM25, its bounds are loose for an `OR` or a phrase, which then visit most segments that hold their words.
- With nothing cached, each further round of a ranking takes one or two more waves.
- A prefix whose words fill more than 64 blocks of a run rules out no segment. BM25's count for any prefix is asked of the segments that hold it.
- A word that occurs in every segment rules out none.
- Each condition of a filter is tested separately. So `model = 'v7' AND reviewed` asks a segment in which one row has that model and another is reviewed.
- A look-up by a random key reads one block of each run whose bounds allow the key.
- One condition reads at most 128 blocks of a run. An `IN` list of more random keys is judged by the bounds alone.

### A run's objects

A run of [the directory](#runs) numbers its segments from zero. Its outline is an object with nothing but a header, which holds the segments' names, each filter column's bounds and each
text column's totals by segment, and what locates the blocks of its body.

| Piece of the body | Holds |
|---|---|
| Hashes | For each column, the sorted values of `hash × segments + segment`, as packed gaps in blocks of 1,024. A hash is the top 36 bits of the key's XXH3-64 |
| Terms | For each text column, a dictionary from a term to its segments, each with its number of rows and its best pairs of length and count |
| Values | For each column, a filter part in which each segment is a row, and that row's value is the list of the segment's values |
| Postings | For each text column, a dictionary from a term to its lists of rows, one for each length class and count. Each class numbers its own rows, and maps those numbers to the run's rows and to their lengths |

A list holds the differences of ascending numbers, packed in groups of 128, with up to 32 groups in a block. A span of neighbouring rows takes two numbers.
