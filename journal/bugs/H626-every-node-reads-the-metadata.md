# H626: every node read and parsed each new metadata file

**Found by** a model tester, in release 0.6.0.

**How it showed.** With 15,000 retained snapshots, 16 nodes read each file of 12 MB 18 times, and took 2 CPU seconds a commit. With a day's, they took 5.8 s, and each held 676 MiB. When 200 nodes each got a query with `at_least`, one file was read 191 times.

**Cause.** Since [W219](W219-a-lost-commit-that-no-node-knew-of.md), each node loads the table itself for each version. It needs that only to learn which file its own catalog names. And the `iceberg` crate can only parse a file whole.

**Fix.** A node reads the catalog's pointer itself as before, or on REST a reply without the history. It then asks a watcher what the file of that name says, and gets [the pieces that it lacks](../pieces-of-history.md), already parsed. It reads the store if it gets nothing.
It also asks its own store whether the file exists, which moves no bytes. Without that, a node that had lost the store went on following commits, and had no sign of its trouble.
A watcher reads each file once, for itself and all who ask, and only from the folder of the file that it has.

| Option | Verdict |
|---|---|
| Watchers send the whole file | Each would send a third of what the store did |
| A difference from the file before | The nodes read at their own times, and so have many different files |
| Pieces that are named by their digests. Chosen | Any state can be the base, and a watcher keeps nothing for each node |

**Cost.** A watcher whose store hangs delays a third of the nodes' reads by a second, and three delay all by three. On REST, the watchers of a table with 128 snapshots or more read its metadata files from the store.
The three watchers still read each file whole, and every node holds about 400 bytes for each retained snapshot.

**Tests.** `tests/test_relayed_metadata.py` counts the reads of the store and of a REST catalog. `crates/lake/src/metadata/tests.rs` counts what a commit parses and sends, and compares each state with the `iceberg` crate's.

**What a tester found.** Some 9,000 requests over 250 changes of long histories, on SQL and REST, had no wrong answer. No faults were injected there.
On REST with 128 snapshots or more, a node now waits out its reads of the metadata file before it asks the catalog for all of it. When those reads hung, a commit was searchable after 18 s in place of 0.3.
