# W146: `--keep` and `--repeat` changed what a flag had chosen

**Found by** a model tester.

**How it showed.** `--as-of TIME --keep NAME` read today's labels. `--ref v1 --keep copy` ranked by a metric that v1 does not have. `--repeat FILE --as-of TIME` read the file's labels if only those had changed.

**Cause.** Each replaced the request's `snapshot` by another name of that snapshot, but a time also chooses the sides, and a name also chooses a definition.

**Fix.** A kept query gets all that its trial read: the snapshot, the sides and the reading. What was read by a name is tried once more without it before any tag is set, and the command refuses if the meaning differs. A repeat with `--as-of` drops the recorded sides.

**Cost.** `--ref OLD --keep NEW` is refused after an alter of what the query searches, since a new name gets today's definition.

**Tests.** `test_every_interface_reads_what_is_chosen`, `test_keep_refuses_what_its_name_would_not_give_again` and `test_a_repeat_at_a_time_reads_the_labels_of_that_time` in `tests/test_snapshots_read.py`.
