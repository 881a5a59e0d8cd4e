# L12: clean-up deleted versions that a restored or lagging catalog needed

**Found by** two model testers, at release 0.3.0.

**How it showed.** A restore brought back a kept snapshot whose version was condemned, and the next round deleted it. A catalog that lagged during a round had kept versions condemned.

**Cause.** A snapshot that one table lacked counted as expired, and the list was deleted without a second count.

**Fix.** The state names the table that it rests on, and a round runs only on a table that descends from it. When the index follows any other, its versions are set aside for 15 to 30 days.
A round counts before it deletes, and spares what is needed again.

**Twins.** The log dropped the entries of missing snapshots, and the state the definitions of missing tags. Both now stay with what is set aside. One untrue 404 made a root or a chunk count as lost. [The list of all deletions](../what-may-delete.md) has the rest.

A replica that stays back for minutes could still cost a version, which is [L20](L20-replica-goes-back-for-minutes.md).

**Cost.** Two fields in the state. After a restore, or a lag of over 30 s, expired versions take space for longer.

**Test.** `crates/version/tests/protocol/scenarios/deleting.rs`, and the simulation `no_lag_restore_or_wrong_reply_costs_a_needed_file`.
The tester's script for the lag waits for fixed times, and was run unchanged.
