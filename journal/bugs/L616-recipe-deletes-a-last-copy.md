# L616: the recipe for duplicates deleted a last copy beside another job

**Found by** a model tester, by reading release 0.6.0.

**How it showed.** Frame 1 stood for its duplicate 3. Another job deleted frame 1 while Spark's commit of the recipe's `DELETE` was held up. Both commits succeeded, and neither frame was left. It happened with copy-on-write and with merge-on-read.

**Cause.** The statement only read the frame that stays. Iceberg checks a commit against changes to what it rewrites, and not to what a subquery has read.

**Fix.** The statement is a `MERGE` that deletes the duplicates and updates the frames that stay, to the values that they have. Iceberg checks every `MERGE` against deletes of its rows, at both isolation levels.
It reads the table in joins, since Spark plans subqueries first, and they could then see an older snapshot than the one against which the commit is checked.

| Other option | Why it lost |
|---|---|
| Label the duplicates in a column | Nothing is removed, and a label is an update too |
| Label them in a second table | Nothing is removed, and whoever deletes by the labels later has the same race |

**Cost.** The frames that stay are written again, and with copy-on-write so are their files. The table's `write.merge.mode` applies in place of `write.delete.mode`.

In the opposite race, the recipe commits while another job's `DELETE` of frame 1 is held up. That `DELETE` fails with copy-on-write, and at the default isolation level. With merge-on-read and the level `snapshot` it succeeds, and frame 1 is still there, as after any update that overlaps it.
No frame is lost then, but the `DELETE` has to be run again. A statement cannot choose its mode, so the page says this.

**Tests.** `test_a_duplicate_stays_if_another_job_deletes_its_frame_just_before_the_commit` and the test after it in `tests/client/test_recipes_on_spark.py` hold up the real Spark's commit, at the level `snapshot`.
The other job rewrites a file, drops a whole file, writes position deletes, deletion vectors or equality deletes, or runs the recipe with the opposite choice. Only the equality delete with copy-on-write passed without the fix.
