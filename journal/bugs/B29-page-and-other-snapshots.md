# B29: the page missed newer snapshots, and failed on older ones

**Found by** a model that tested the page in Chromium.

**How it showed.** *Search the newest snapshot* never appeared on a table of format 1, or after a rollback. Once a column had been added, every older snapshot was refused.

**Cause.** The page ordered snapshots by sequence number, and always selected today's columns.

**Fix.** It offers the newest snapshot if a report from after the result names another. On a chosen snapshot it leaves out each column that the node says is missing, and asks again.

**Cost.** One request for each such column. A column that was renamed since is not shown under its old name.

**Tests.** `test_the_newest_snapshot_is_offered_in_format_1_and_after_a_rollback` and the test after it in `tests/web/test_staying_true.py`.
