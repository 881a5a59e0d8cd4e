# B282: a node that is behind refuses a repeat

**Found by** `test_a_run_through_long_faults_and_clean_up_keeps_every_promise`, once.

**How it showed.** An export was read with schema 3 and repeated 1.6 s after that schema was committed. The repeat got `bad_request`, which said that the snapshot could be read only with schema 1 or 2.

**Cause.** A snapshot gets a new version when its table's columns or its index change. A node answers `exact` from the version that it serves, without any read, and compared the request's `reading` with that one.

**Twins.** The same held for a metric, words or a filter column that an alter had just changed, for the schema of a subquery's table, for `mine`, for the queries of a batch, and for a batch's `resume`.
A cursor names its version, so it was never affected.

**Fix.** One rule covers them all, in `coordinator/repeats.rs`: a request that sends back what an earlier answer was read with gets `bad_request` only from a node that has caught up with each of its tables since it arrived.
A search is tried first, and once more after the catching up, so a repeat that succeeds still needs no catalog. A stream cannot be tried twice, so `mine` and a batch catch up before they begin.
If that fails or takes half of the time, the request still runs, and a `bad_request` becomes an error that is worth a retry.

**What stays.** A query without a `reading` may name a column that its node has not seen yet. That refusal is true of a version that is as fresh as promised, like any other answer from it.
To read the catalog for every mistyped name would let bad requests load it.

**Test.** `test_repeat_on_a_late_node.py` holds up one node's reads of the store while the columns and the index change. The history checker no longer lets this refusal pass.
