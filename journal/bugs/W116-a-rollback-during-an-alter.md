# W116: a rollback during an alter leaves a file without the new column

**Found by** a model tester, in a random history of commits and alters. No release has it, since 0.4.0 has no supplements.

**How it shows.** A commit removes a data file, and `index alter` adds a filter or text column. While the alter runs, a rollback brings the file back.
The index then holds null in that column for all of the file's rows, so filters, text queries and counts miss them. That lasts through later commits, and `verify` reports it.

**Cause.** A supplement reads only the files that its segment still lists, and takes the other rows for null. The planner kept it by the segment and its row map, but not by that list.
Removing a file changes the list and leaves the row map. So the alter's next round reused the supplement for the earlier version, in which those rows live.

**Fix.** A result is kept under the digest of its whole task, so no input can be left out. The task also stores which rows it did not read, and the planner fails unless the segment's mask holds them all.
No other work outlives a rollback: merges, packs, runs and levels end with their pipeline, which only moves forward.

**Test.** `tests/changes/test_rollback_in_an_alter.py` counts 3,000 rows of 4,000. It passes if the rollback comes before the alter.
