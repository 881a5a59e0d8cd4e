# W102: a resumed batch forgot its `as_of`

**Found by** a model tester.

**How it showed.** A batch began with `as_of`, and went on with `resume` alone. A subquery of a table that the first request had not pinned read that table's head, not its head at that time.
The answer named the snapshot that it read. Python and the command send `snapshot` with every request, and were not affected.

**Cause.** `resume` held the snapshots that were pinned so far, but not the time by which further ones are chosen.

**Fix.** It holds that time too.

**Test.** `test_a_resumed_batch_reads_a_further_table_at_its_own_time`.
