# Glossary

These are the terms of the code and of the journal. [The manual's glossary](../docs/glossary.md) has those that a user meets.

Snapshot, manifest, data file, tag and branch mean what they do in Iceberg. The *head* of a table is the newest snapshot of `main`.

## The index

| Term | Meaning |
|---|---|
| Address | Where a row lies in the table: a data file and a position in it. A [catalog's address](registry.md#the-five-rules) is its URI, with the settings that choose it. |
| [Binding](registry.md#the-five-rules) | The table name and the catalog addresses that an index belongs to. |
| Definition | The columns that an index covers, with their metrics and kinds of words. |
| [Guard](registry.md#what-is-stored) | The Iceberg tag that lakepin keeps on a recent head, so that expiry spares its files. |
| [Hold](publishing-without-a-race.md#clean-up) | The 130 s for which a superseded version keeps its files, so that running queries can finish. |
| [Mask](../docs/architecture.md#a-segment) | The set of a segment's deleted rows. |
| [Page map](fleet-row-fetch.md#the-page-map) | The byte ranges of a data file's Parquet pages, with which one row can be read without the footer. |
| [Pin](registry.md#what-is-stored) | A temporary Iceberg tag on a snapshot whose files a later commit removed, while queries may still read them, or on one that a cursor or a batch is reading. Older entries also say that a query *pins* a version, where the code now says that it *takes* one. |
| [Record](registry.md#what-is-stored) | The copy of an index's entry in the registry that the table's properties hold. |
| [Registry](registry.md#what-is-stored) | The file that lists the indexes of a table and its copies, with their definitions and bindings. |
| [Root](../docs/architecture.md) | The immutable object that lists everything in one version. |
| [Row map](row-map.md#the-layout-of-a-row-map) | The map from a segment's row numbers to addresses. |
| [Seal](registry.md#what-is-stored) | The digest of a kept name's definition, in the last digits of its tag's maximum age. Older entries, and the registry's stored field, call it a *mark*. |
| [Segment](segment-layout.md#segment) | An immutable index of the vectors, words and filter values of up to 16M rows. |
| [Stamp](registry.md#what-is-stored) | The index's id in the table's properties and in the guard's name. |
| [State file](publishing-without-a-race.md#publishing) | The file that says which versions exist. Publishing replaces it with a conditional write. |
| [Supplement](supplements.md#the-layout-of-supplements) | The index of the columns that an alter has added to a segment, a run or a shard. |
| [Version](../docs/architecture.md) | The index as it is for one snapshot. Versions share the objects that did not change. |

## Vectors

| Term | Meaning |
|---|---|
| [Cell](vector-clustering.md#what-the-index-holds) | A cluster of about 128 similar rows in one segment, with a centroid. A vector search scans whole cells. |
| [Closer look](searching-by-marks.md#the-closer-look) | A ranking of all matching cells by their stretches, which a search takes where the marks cannot serve it. |
| [Residual](vector-clustering.md#what-the-index-holds) | A row's vector minus its cell's centroid. |
| [Second layer](vector-clustering.md#what-the-index-holds) | The bits of a code that refine its signs. A row has four for each dimension, which are read from disk for the best rows only. |
| [Signs](vector-clustering.md#what-the-index-holds) | The first layer of a code, with one bit for each dimension of the residual. |
| [Stream](vector-clustering.md#what-the-index-holds) | A chain of near-duplicate rows, such as the frames of one recording, or *episode*. |
| [Mark](marks.md#what-a-mark-holds) | The record of one stretch in the directory of cells, filed by the direction of its residual. |
| [Stretch](vector-clustering.md#what-the-index-holds) | A few consecutive rows of a cell that lie close together. The index holds their mean. |
| [Surrounding cell](searching-by-marks.md#cells-that-surround-the-query) | A cell whose centroid is about as near to the query as to its own rows. A search scans it wherever it ranks. |

## The two directories

| Term | Meaning |
|---|---|
| [Directory](directory-runs.md#runs) | The index over segments, which tells which of them may match a filter or a word. |
| [Run](directory-runs.md#runs) | One immutable piece of the directory, which covers many segments. It also ranks their rows by BM25. |
| [Outline](directory-runs.md#runs) | The small part of a run that every node keeps in memory. |
| [Directory of cells](directory-of-cells.md#what-it-holds) | The index over all cells of a table, which tells which of them a vector query should scan. |
| [Entry](directory-of-cells.md#what-it-holds) | One cell's record in the directory of cells. Entries are clustered into *groups*, and groups into *regions*. |
| [Level](directory-of-cells.md#what-it-holds) | The part of the directory of cells that covers some of the segments. Small levels merge into larger ones. |
| [Stripe](directory-of-cells.md#what-it-holds) | A partition of the directory of cells, across all levels, which one node searches for a query. |
| [Shard](directory-of-cells.md#what-it-holds) | One stored object of the directory of cells. It belongs to one level and one stripe. |

## Processes and queries

| Term | Meaning |
|---|---|
| [Cold, warm](serving.md#routing) | A node is cold for an item that it would have to read from the object store, and warm once it has cached it. |
| [Coordinator](../docs/architecture.md#a-query) | The query node that received a query. It calls other nodes and builds the answer. |
| [Indexer](../docs/architecture.md#a-commit) | A process that builds the index. |
| [Lane](../docs/load.md#lanes) | A query's class of priority: light, heavy or bulk. |
| [Mount](serving.md#residency) | To load an object's header into memory, so that any of its blocks can be found. |
| [Owner](homes.md#placement) | One of the two query nodes that cache an item, such as a segment or a data file, and answer calls about it. |
| [Planner](../docs/architecture.md#a-commit) | The indexer that turns one table's commits into tasks and publishes its versions. |
| [Reference mix](../docs/performance.md) | The blend of query kinds that the benchmarks send. |
| [Round](../docs/architecture.md#a-query) | A set of calls that a coordinator sends to other nodes in parallel. |
| [Slot](slots.md) | Room in a root for one segment or run, or a few smaller ones. Nodes choose owners for it, and it outlives its parts. |
| [Watcher](../docs/architecture.md#freshness) | One of the three query nodes that poll the catalog and the state file for the others. |
| [Wave](cold-query.md#all-stages) | A batch of reads that are sent in parallel, so that it takes as long as its slowest read. |
