# H623: lateness made more work

**Found by** a model tester, in release 0.6.0.

## A late directory

**How it showed.** On a slow store, a count of one key among 800 segments made about 940 reads in place of 12, and failed all the same.

**Cause.** A query gave the directory half of its time, and then asked every segment instead. It did so too if a run's owner was full. BM25's statistics and ranking fell back in the same way, and so did vector searches with `allow_partial`.

**Fix.** One function, `bypass_directory` in `crates/query/src/failure.rs`, decides for all of them. Segments answer in place of a directory that cannot be read, but never of one that is late or busy, which now has until the deadline.
Its twin was the stage `addresses`. When that was late, a query forgot every segment's lowest address and so asked all that could win a tie. It now goes on with those that the node knows from the last version.

**Cost.** If the store stalls on a run's file for a query's whole time while the segments are warm, the query now fails, also with `allow_partial`.

**Test.** `test_a_late_directory_is_not_replaced_by_all_segments` in `tests/test_directory.py`.

## `allow_partial`

**How it showed.** In an overload, the median query made 197 calls in place of 4.

**Cause.** At half time, a partial round repeated each open call once for each segment, to find the one that had stalled. It did the same after a refusal.

**Fix.** It splits a call only after a failure that one item may have caused, or if the node tells of a stalled read of the store.

The worst query still made 521 calls. A call whose time had run out on its node counted as one with bad data, and so was split. It no longer is. Nor does a read of under 200 ms count as a stall, which by itself changed nothing in the tester's script. The worst query now made 9 calls, in one run on a debug build.

**Few answers are whole, which is still open.** In that run 344 were whole and 1,050 partial, against 1,564 whole ones without `allow_partial`. By reading, a partial search keeps half of a deadline of 400 ms for its rows, and admission takes a partial answer for a success. No test shows it.

**Cost.** A segment that is only slow to compute is skipped together with the others of its call.

**Tests.** `a_partial_round_splits_no_call_that_is_only_late_or_refused` in `crates/serving/src/routing/tests.rs`, `a_call_whose_time_ran_out_on_its_node_is_not_repeated` and `an_ordinary_read_is_no_stall_however_short_the_stage_is`.
