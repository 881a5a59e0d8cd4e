# H626: every node reads the metadata

**Found by** a model tester, in release 0.6.0.

**How it showed.** Every node reads and parses each new metadata file. Retain few snapshots.

It is open.
