# L11: a cloned catalog took or deleted the original's index

**Found by** a model tester, at release 0.3.0. Two of the three ways were known. **One is still partly open.**

| The clone | Cause | Fix |
|---|---|---|
| Rehearses an upgrade | A state that named no catalog knew every address. A clone also wrote a format that the original's release cannot read | Such a state knows none, so its state is kept as in any handover. An unknown address changes nothing while a planner of an earlier release tends the index |
| Takes no commits | With no mark there was no handover | The address stands in for the mark, and any later snapshot shows that two addresses are one catalog. Only an indexer may take the index so, and only while no planner tends it |
| Is spelled the same | Nothing told it from the original | More settings count as the address. A table that has gone back or taken another course sets versions aside. A drop needs a table with every commit, and waits for the planner, who leaves only if its own table shows the drop |

On a catalog without commits, the drop did not look whether the table has every commit, so any old clone could remove the index. It now refuses until an indexer has caught up with that table.

**What is open.** A clone with the same spelling can still alter the index, and can delay its indexing. If it has every commit, it can also drop the index or clean up versions while none of the original's indexers runs,
and drop it at any time on a catalog without commits. An index of format 3 counts every address on its server as the same spelling [until its upgrade](L21-format-3-knows-every-address.md).

A model tester showed the same for an address that the catalog has left within 30 days. A new dump of it there has the mark, and so passes for the same catalog.
Whatever proof an address gives, a later clone at that address gives too. Only a question to a running planner could tell, as for an alter below.

No fix is possible for the deletions. Take two runs. In one, the operator drops the index in the original. In the other, a clone with every commit stands at that address, and the operator drops it there.
Every request gets the same reply in both, and the original is silent, so the command does the same in both. It must remove the files in the first. The ways around that were weighed:

- An identity from the server. A physical clone copies PostgreSQL's system identifier, and REST, Hive and Glue have none. SQLite's inode and a restored database's identifier change with every restore, which must keep the index.
- A secret in the table or the catalog. The clone has it too.
- Keeping a dropped index's files for 30 days. The original would still be unindexed, since a drop that a restored backup could undo is [L14](L14-dropped-index-comes-back.md). And a drop is how users remove their words and vectors.

An alter could be made to wait for a mark in the planner's own table. That would stop a clone only while the original's indexers run and its catalog takes commits, and was not built. An alter removes no version of a kept snapshot.

**Twins.** [L17](L17-real-catalog-disowned.md), [L18](L18-backup-takes-index-at-upgrade.md) and [L21](L21-format-3-knows-every-address.md).

**Cost.** After an upgrade from 0.1.0 or 0.2.0 the objects of that time stay for 30 days, and a drop in those days leaves the files to `index orphans --force`. New indexers start only once the old ones have stopped.
A drop waits for up to 45 s after a planner was killed.

**Test.** `tests/formats/test_upgrades.py`, and in `crates/version/tests/protocol/scenarios` the tests of clones in `addresses.rs` and `deleting.rs`.
The open part is `test_a_clone_at_the_same_address_spares_an_index_whose_indexers_are_down`.
