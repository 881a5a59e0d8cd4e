# W147: in a batch, a blank filter switched the other filter off

**Found by** a model tester.

**How it showed.** In both clients, 141 of 200 hits failed the filter that was given, if the other of the shared and the query's own filter was empty.

**Cause.** A node takes a blank filter for none. The command took it for a broken one and sent it alone, and Python let it override the shared one.

**Fix.** Both count a blank filter as absent. Python had a twin: a query's own `side_snapshots` replaced all the shared ones, and now does so table by table.

**Cost.** None.

**Tests.** `test_a_blank_filter_in_a_batch_leaves_the_other` in `tests/test_snapshots_read.py`.
