# L11: a cloned catalog took or deleted the original's index

**Found by** a model tester, at release 0.3.0. Two of the three ways were known. **One is still partly open.**

| The clone | Cause | Fix |
|---|---|---|
| Rehearses an upgrade | A state that named no catalog knew every address. A clone also wrote a format that the original's release cannot read | Such a state knows none, so its state is kept as in any handover. An unknown address changes nothing while a planner of an earlier release tends the index |
| Takes no commits | With no mark there was no handover | The address stands in for the mark, and any later snapshot shows that two addresses are one catalog. Only an indexer may take the index so, and only while no planner tends it |
| Is spelled the same | Nothing told it from the original | More settings count as the address. A table that has gone back or taken another course sets versions aside. A drop needs a table with every commit, and waits for the planner, who leaves only if its own table shows the drop |

On a catalog without commits, the drop did not look whether the table has every commit, so any old clone could remove the index. It now refuses until an indexer has caught up with that table.

**What is open.** An indexer of a clone with the same spelling can delay the indexing. If it becomes the planner, it builds the clone's alter and cleans up by the clone's table. A clone with every commit can drop the index while none of the original's indexers runs.
On a catalog without commits, it can alter or drop the index at any time. An index of format 3 counts every address on its server as the same spelling [until its upgrade](L21-format-3-knows-every-address.md).

A model tester showed the same for an address that the catalog has left within 30 days. A new dump of it there has the mark, and so passes for the same catalog.
Whatever proof an address gives, a later clone at that address gives too. Only a commit that the original's table lacks can tell, as for an alter below.

No fix is possible for the deletions. Take two runs. In one, the operator drops the index in the original. In the other, a clone with every commit stands at that address, and the operator drops it there.
Every request gets the same reply in both, and the original is silent, so the command does the same in both. It must remove the files in the first. The ways around that were weighed:

- An identity from the server. A physical clone copies PostgreSQL's system identifier, and REST, Hive and Glue have none. SQLite's inode and a restored database's identifier change with every restore, which must keep the index.
- A secret in the table or the catalog. The clone has it too.
- Keeping a dropped index's files for 30 days. The original would still be unindexed, since a drop that a restored backup could undo is [L14](L14-dropped-index-comes-back.md). And a drop is how users remove their words and vectors.

One way to a deletion was needless. Any command that wrote the state also made it rest on the command's table. So an outdated clone had every commit once it had run `index alter`, and its drop took the files. Now only an indexer follows a table onto another course.

**An alter at the same spelling** is closed for a clone's commands, also while the original's indexers are down (`version/altering.rs`). The command commits a mark, and the state keeps the definitions from before and after.
Every process takes the last ones whose mark its table has, and a planner makes its own view final. The state rests on the marked table, so a planner whose replica lags waits, and does not discard a real alter. Three other designs lost:

- The command asks the running planner whether it sees the mark. That protects nothing while the indexers are down, and every alter would wait for a dead planner's lease.
- The alter is only a commit, which the planner copies into the state. No catalog can assert a property, so of two overlapping alters one could be lost.
- Every alter is a handover. That would also stop a clone's indexers, but the same address can never settle it. Each ordinary alter would keep the old index for 30 days, and a replica that lags would send nodes back to an older version.

A model tester found that this fix at first lost real alters. A mark adds no sequence number, so the planner told a lagging replica by the tables' times. With a writer's clock 1 s fast and a lag of 0.5 s, six of six confirmed alters were discarded in silence.
Now a table that lacks the last alter's mark counts as lagging for 30 s, whatever the times say, and a discarded alter is logged. That held up the original's writes of the state, until [H47](H47-clones-alters-stop-publishing.md).
The test is `an_alter_outlives_a_lagging_replica_although_a_writers_clock_is_fast`.

**Twins.** [L17](L17-real-catalog-disowned.md), [L18](L18-backup-takes-index-at-upgrade.md) and [L21](L21-format-3-knows-every-address.md).

**Cost.** After an upgrade from 0.1.0 or 0.2.0 the objects of that time stay for 30 days, and a drop in those days leaves the files to `index orphans --force`. New indexers start only once the old ones have stopped.
A drop waits for up to 45 s after a planner was killed. An alter makes one commit and leaves one short property. It is undone if a restore or an engine removes that before any planner has seen it.

**Test.** `tests/formats/test_upgrades.py`, and in `crates/version/tests/protocol/scenarios` the tests of clones in `addresses.rs` and `deleting.rs`.
The two tests of a clone's commands are in `tests/changes/test_restores.py`. The open parts are `test_a_clone_at_the_same_address_spares_an_index_whose_indexers_are_down` and the scenarios in `clones.rs`.
