# L11: a cloned catalog took or deleted the original's index

**Found by** a model tester, at release 0.3.0. Two of the three ways were known. **One is still partly open.**

| The clone | Cause | Fix |
|---|---|---|
| Rehearses an upgrade | A state that named no catalog knew every address. A clone also wrote a format that the original's release cannot read | Such a state knows none, so its state is kept as in any handover. An unknown address changes nothing while a planner of an earlier release tends the index |
| Takes no commits | With no mark there was no handover | The address stands in for the mark, and any later snapshot shows that two addresses are one catalog. Only an indexer may take the index so, and only while no planner tends it |
| Is spelled the same | Nothing told it from the original | More settings count as the address. A table that has gone back or taken another course sets versions aside. A drop needs a table with every commit, and waits for the planner, who leaves only if its own table shows the drop |

**What is open.** A clone with the same spelling can still alter the index, and can delay its indexing. While none of the original's indexers runs, it can also drop the index or clean up versions.
On a catalog without commits it can drop the index at any time. No fix is possible for the silent original: a clone that is up to date sends the same requests, and shows the same tables, as the original would.
Whatever lets the original drop its index lets the clone do so. An identity from the server, such as PostgreSQL's system identifier, is copied by a physical clone, and REST, Hive and SQLite have none.

**Twins.** [L17](L17-real-catalog-disowned.md) and [L18](L18-backup-takes-index-at-upgrade.md).

**Cost.** After an upgrade from 0.1.0 or 0.2.0 the objects of that time stay for 30 days, and a drop in those days leaves the files to `index orphans --force`. New indexers start only once the old ones have stopped.
A drop waits for up to 45 s after a planner was killed.

**Test.** `tests/formats/test_upgrades.py`, and in `crates/version/tests/protocol/scenarios` the tests of clones in `addresses.rs` and `deleting.rs`.
The open part is `test_a_clone_at_the_same_address_spares_an_index_whose_indexers_are_down`.
