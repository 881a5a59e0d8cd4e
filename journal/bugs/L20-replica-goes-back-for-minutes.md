# L20: a catalog that went back uncovered a replaced version

**Found by** the protocol's simulation, once its replica could go back to an earlier table and not only stop.

**How it showed.** In three seeds of 1,000, clean-up deleted an object of a version that the true table retains, minutes into the lag.

**Cause.** After a merge or an alter, a snapshot has an entry in an old chunk of the log and a later one that hides it. Writing a chunk dropped the entries of snapshots that the table lacks, and so
uncovered the old entry. That is harmless after an expiry. But a lagging or restored catalog shows the snapshot again, which then got the replaced version, whose objects clean-up had taken.
The right version was set aside all along, but the log is asked first.

**Fix.** An entry stays for as long as an earlier chunk has one for its snapshot.

**A twin in what counts as lag.** A table was taken to descend from the state's if its log had an entry of the same time. Every commit of ours is 1 ms after the last, so two on top of one backup were taken for each other,
and nothing was set aside. A time now counts only where the catalog spells the file's folder in another way.

**Cost.** A few entries of expired snapshots stay until their chunks are merged.

**Tests.** `a_catalog_that_goes_back_uncovers_no_version_that_a_merge_has_replaced` and `two_commits_with_one_time_are_not_taken_for_each_other` in `crates/version/tests/protocol/scenarios/deleting.rs`.
`a_replica_that_goes_back_for_minutes_costs_no_needed_file` ran the three seeds and had to fail. It now runs the simulation's usual seeds. Seeds 0 to 1,999 passed once.
