# H626: every node read each new metadata file, and still parses it (partly open)

**Found by** a model tester, in release 0.6.0.

**How it showed.** With 15,000 retained snapshots, 16 nodes read each file of 12 MB 18 times, and took 2 CPU seconds a commit. When 200 nodes each got a query with `at_least`, one file was read 191 times.

**Cause.** Since [W219](W219-a-lost-commit-that-no-node-knew-of.md), each node loads the table itself for each version. It needs that only to learn which file its own catalog names.

## The reads, which are fixed

On a SQL catalog, Glue or Hive, a node reads the pointer itself as before. It then asks a watcher for the file of that name, and tells it which pieces of its last file it has (`crates/lake/src/relay`).
A file is cut where the bytes before an object's end say so, into pieces of about 16 KiB, so a commit or an expiry changes only a few. The node checks the whole result against a digest of 128 bits, and reads the store if it gets none.
It also asks its own store whether the file exists, which moves no bytes. Without that, a node that had lost the store went on following commits, and had no sign of its trouble.
A watcher reads each file once, for itself and all who ask, and only from the folder of the file that it has. Nothing that a node believes has changed, since it parses the same bytes under the same name.

| Option | Verdict |
|---|---|
| Watchers send the whole file | Each would send a third of what the store did |
| They send it without the summaries | A loaded file is also the base of a commit, so a mistake would erase the user's summaries |
| A difference from the file before | The nodes read at their own times, and so have many different files |
| Pieces that are named by their digests. Chosen | Any file can be the base, and a watcher keeps nothing for each node |

**Cost.** A watcher keeps one more file of each table in memory. A watcher whose store hangs delays a third of the nodes' reads by a second, and three delay all by three.

## What is left

- **Each node still parses the whole file,** so a commit's CPU time follows the history. The `iceberg` crate's `TableMetadata` can only be parsed whole, or rebuilt by a builder that sets times of its own. A cure needs the snapshots and their log in a structure of our own, which states share, and which is parsed piece by piece.
- A REST catalog sends the metadata in its reply, so each node loads all of it. `snapshots=refs` would name the file, and the relay could then give the rest.
- A node's first file of a table comes from the store. So does one that differs by over 8 MiB, as after the `iceberg` crate's own commits, which shuffle the snapshots.

**Tests.** `tests/test_relayed_metadata.py` counts the reads, and `crates/lake/src/relay/pieces.rs` the bytes. One in `crates/lake/src/loader.rs` shows the parsing, and is expected to fail.
