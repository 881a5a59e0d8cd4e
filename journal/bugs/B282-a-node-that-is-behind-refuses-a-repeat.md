# B282: a node that is behind refuses a repeat (open)

**Found by** `test_a_run_through_long_faults_and_clean_up_keeps_every_promise`, once.

**How it shows.** An export was read with schema 3 and repeated 1.6 s after that schema was committed. The repeat got `bad_request`, which said that the snapshot could be read only with schema 1 or 2.

**Cause.** `is_as_written` compares the request's `reading` with the version that the node has mounted. A node that lacks the schema should load the table again before it refuses.

**Tests.** No test provokes it. The history checker names this refusal and lets it pass as known. Remove `REFUSED_WHILE_BEHIND` with the fix.
