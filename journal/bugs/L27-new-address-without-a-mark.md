# L27: without commits, a new address lost an alter, and a rollback sent nodes back

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester on Hive 2.3.9, in the fix of [L11](L11-clone-harms-the-index.md). No release had it.

**How it showed.** The indexers got a second metastore in their list, and nodes and commands kept the old address. An alter before the next write was confirmed, and vanished with that write.
After a rollback to before the move, nodes served another snapshot by an old definition, and then refused all queries.

**Cause.** With no mark, the old address goes by the kept state until its table shows that the catalogs are one. A command could write to that state, which no planner tended.
And the only evidence was that the served snapshot was newer than the move, which a rollback undoes.

**Fix.** Only an indexer takes the index back from an address without a mark, just as only an indexer takes it there. A command refuses, and names the remedy.
The evidence is now any commit after the move that both the state and the table know: the metadata file on which the state rests, or one of its newest snapshots.

**Twins.** An outdated clone's state inherits snapshots that are newer than the clone's table, and the original took those for evidence. Only what the kept state lacks counts now.
Indexers that went to the new address, back, and there again resumed their parked state, and so lost an alter in between. A parked state now yields once its table has a later commit of the line that took the index back.

**What remains.** Indexers that go back before any write cannot tell an alter at the new address from a clone's, and undo it ([L31](L31-indexers-return-before-a-write.md)).
After a rollback, nodes at the old address go back for a moment if the later snapshots have expired and the table's metadata log has lost the planner's last look.

**Cost.** On an idle table, commands that change the index must use the indexers' address.

**Test.** The four scenarios in `addresses.rs` whose names have `without_a_mark`.
