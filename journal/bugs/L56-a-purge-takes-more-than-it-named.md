# L56: a purge took more than it had named

**Found by** a model tester, at bfd5146d.

**How it showed.** `index drop --purge` also purged an index that had been dropped earlier. And a `keep` that ran while the drop waited for its witness succeeded, as did the drop.

**Cause.** The purge took every dropped index of the name. The look for kept snapshots came only at the command's start.

**Fix.** A purge takes the index that the call drops, or else the one that was dropped last. A purged index remembers the time of its drop, so a repeated command does not go on to an earlier one.
The write of the registry that decides the drop fails if a name was confirmed there since the look. `keep` confirms in the same file, so one of the two fails.

**Cost.** An earlier dropped index goes after its seven days, or by `index orphans --delete --force --index ID`.

**Tests.** `test_a_purge_spares_an_index_that_was_dropped_earlier` and `test_a_drop_fails_if_a_snapshot_is_kept_while_it_waits_for_its_witness`.
