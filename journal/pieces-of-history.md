# A table's history in pieces

## The problem

With a day of snapshots, 86,400 of them, a metadata file has 70 MB. Each node parsed each one whole, and held several ([H626](bugs/H626-every-node-reads-the-metadata.md)). A commit changes a few hundred bytes of it.

## The design

The `iceberg` crate parses only the *outline*: schemas, properties and the like. The snapshots and the log of heads are our own structures (`crates/lake/src/metadata`), in *pieces* of 128 items on average.
A piece ends at a snapshot whose id hashes to a multiple of 128, so a commit or an expiry changes only the pieces at the ends.

- **A process that has the file** looks up each piece by its first id, and hashes as many bytes as that piece was read from. If they are the same, it passes over them. So a watcher or an indexer hashes the file, and parses only what is new.
- **Other nodes never see the file.** They name their pieces by digests of the parsed items, and a watcher sends the outline and the pieces that they lack. Those digests do not depend on a writer's spacing or order of keys. Snapshots that a writer has shuffled are sorted first.
- **States share their pieces,** and one persistent map of ids. A snapshot takes about 300 bytes, since only eight facts of its summary are kept.
- **Each piece names a few notable snapshots:** its latest, and one for each schema, folder and engine. Questions that each commit asked of all snapshots go to those.
- **A state that came from a peer has no JSON,** so no commit can be built on it. A process that commits loads the file itself.

| Option | Verdict |
|---|---|
| Relay pieces of the file's bytes, as before | Each node then copies, hashes and keeps 70 MB a commit, and a change of writer makes all pieces new |
| Give nodes only the recent snapshots | Rollbacks, `as_of` and tags need the others, and each such place would need a second way to get them |
| Keep the crate's `Snapshot` | By arithmetic it takes twice the memory, mostly for the summary's map |
| Let our type dereference to the crate's | That one has no snapshots, so any method that was overlooked would silently see an empty table |

## REST

The protocol has no request for a table's pointer alone. The least is `snapshots=refs`, whose reply names the metadata file, with an ETag of its own. From 128 snapshots on, a query node asks for that, and gets the file's contents as on any other catalog.

The specification says that a reply matches the file, but a catalog may keep the truth in its database. So the file counts only if it agrees with the brief reply in its ids, head, refs, schemas, properties and the snapshots that the reply has.
Otherwise, or if the file cannot be read, the node loads the whole table as before. It stops asking for brief replies if they name no file, are not brief, or contradict the catalog's whole ones.

The brief reply's own outline is not used. Java builds it as a changed table, which can give it a new time and one more entry in its log of files.

## What it gains

Sixteen nodes on three cores follow a commit every 2 s on a SQL catalog. Each line is one run.

| Build | Snapshots | CPU ms a commit, all nodes | The median node | A watcher | The median node's MiB |
|---|---|---|---|---|---|
| 0.6.0, by its tester | 86,400 | 5,784 | | | 676 |
| With pieces | 100 | 275 | 12 | 38 | 86 |
| With pieces | 86,400 | 1,258 | 62 | 156 | 120 |
| The same without the walk, on a less optimised build | 86,400 | 695 | 26 | 120 | 108 |

Two fifths of the 1,258 ms were one walk through all of `main`, for a snapshot that a peer had named and the node had not yet read. It is now skipped.

## What is left

- The three watchers read and hash each file whole. Reading less would take a guess at where the writer has put what is new.
- A node's first state of a table comes whole, from the store or the REST catalog.
- If a writer shuffles the snapshots or changes its spacing, the watchers and indexers parse the whole file.
- An `at_least` for a snapshot that the node has not read yet still walks all of `main`.
