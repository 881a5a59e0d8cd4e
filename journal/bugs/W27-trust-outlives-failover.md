# W27: trust in another catalog address never ended

**Found by** a model that tested the fix of W25.

**How it showed.** Nodes named one catalog by two addresses. After one address was pointed at a copy, nodes on the right catalog answered a tag with the old catalog's snapshot.

**Cause.** Once two addresses had shown the same commit, a node never compared them again (`follow/source.rs`).

**Fix.** A report lists the last 32 metadata files of its node's own catalog, and when each was replaced. Another address is believed only if it has the file of this node's last read, and had not replaced it before that read began.
A node that relies on another address reads the table every 4 s, which with the 55 s of a proof stays within the 60 s. A named snapshot is looked up in the node's own catalog, and another address counts only if that fails or takes over 1 s.

**What lost.** Never believing another address is simpler, but a node that has lost only its catalog could then not go on, as it does today.

**Later.** A node that could not reach its own catalog stayed with the peers that it had last agreed with. [W145](W145-failover-of-rest-or-hive.md) ended that, and replaced the times and costs given here.

**Cost.** With several addresses, a node that is no watcher reads the catalog every 4 s and for each named snapshot, and such a query takes 1 s more while its catalog hangs. With one address nothing changes. A report grows by up to 600 bytes.

**Tests.** Both in `tests/changes/test_failover.py`, and those in `crates/query/src/follow/source.rs`.
