# H621: bursts on a billion rows (partly open)

**Found by** a model tester, in release 0.6.0.

**How it showed.** On a billion rows with no fault, 1.7% of the queries failed, in bursts. [A later run](../billion-in-a-fleets-order.md#what-stands-in-the-way) failed 0.03%, and its bursts still gave a p99 of 1.8 s.

**Cause.** In four of that run's bursts, a merged segment was served while one owner had it and before the directories covered it, so every query called that node. In a fifth, a large level of the directory of cells was served before its owners had mounted it.

**Fix.** Merges wait for the directories and have longer notice, and senders yield to their queries. [Copies in spare time](../copies-in-spare-time.md) has the trace and the rules. Only another run of that size can show that the bursts are gone.

**Cost.** A merged segment of 330 MB is served about 13 s later, so a table under ingest has a few more segments.

**Still open.** The indexer does not learn when the owners have a merged segment. If they take longer than its notice, it is served cold. `test_a_merged_segment_is_served_only_once_an_owner_has_it` is expected to fail.

**Tests.** `a_large_merge_waits_for_all_owners_and_for_the_directory_but_not_for_ever` in the indexer, and `copies_take_what_queries_leave_however_slow_the_cores_are_and_never_stop` in `crates/serving`.

**On [a billion rows](../billion-with-paced-copies.md#the-run) after these changes,** the p99 fell to 709 ms, and 0.3% were refused.
