# B3: expiry ended a long batch, and a cursor on a named snapshot (partly open)

**Found by** the history checker, before release 0.3.0. The checker and the docs were then loosened to allow both.

**How it showed.** A batch that outlived the hold got `snapshot_expired` for its remaining queries. A cursor on `exact`, `ref` or `as_of` ended at the next expiry.

**Cause.** Indexers tagged only the snapshots that were the newest within the hold. Nothing told them what nodes were still reading.

**Fix.** A node leaves `SNAPSHOT.pin.wanted` in the indexers' folder, which the nodes' access policy already allows. The planner lists the snapshot in the state and keeps a tag on that very snapshot, since a batch also needs its versions.
An entry is open for half a hold after the last request and stays for a hold after that, so a node that finds it open needs no clock to know that a cursor will last. A pin that is still needed is replaced before its maximum age.
A batch asks for as long as it runs. A first page on a named snapshot waits for the pin, unless the served snapshot has all its files. An idle planner lists the folder only every 10 s, so it also looks for one file, the bell.

**Still open.** Work on a named snapshot starts without its pin if none has come within half its deadline, or if no planner holds the lease. Only a tag keeps data files, and only indexers commit.
The one way to close that is to refuse such queries, also on kept snapshots, whenever the indexers are down or slow. That would fail many queries to spare a few a true `snapshot_expired`, so it was not done.
A batch on the newest snapshot does not wait, so it has only the hold if that snapshot is replaced and expired in the moment before its pin. A single query without a cursor asks for no pin.

**Cost.** The first page on an older snapshot waits about a second, once for all nodes, and up to half its deadline while the indexers cannot commit. Queries now cause commits to the table, at the usual pace, which gives [H7](H7-lakepin-stops-the-writers.md) more occasions.
A snapshot cannot expire until about 200 s after its last cursor or batch, so a client can hold it for as long as it likes. The planner makes 2.5 more requests a second to the store. The state has a new list.

**Tests.** The last four in `tests/changes/test_long_work.py`, of which the last is expected to fail, and `scenarios/reading.rs` of `crates/version`. The history checker tells work that had its pin from the rest, and `pytest` lets only the rest pass.
