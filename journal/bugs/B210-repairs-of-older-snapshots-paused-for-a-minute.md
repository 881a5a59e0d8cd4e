# B210: repairs of older snapshots paused for a minute

**Found by** a model tester, at e6a7a131.

**How it showed.** After a fifth of an index's files were lost, older snapshots were refused for about 55 s while the indexer idled.

**Cause.** A repair fails when it meets a lost file that was not known when it chose its start, and a snapshot is left alone for a minute after a failure. Queries shorten that pause only for a snapshot without a version.

**A failed attempt.** Leaving the pause out after just the try that had found the file did not help. The likely reason is that other tries can fail on the same file without being the first to find it.

**Fix.** Any new damage ends all such pauses, as it already restarts the work on the head and on an alter. Each lost file can thus cost one more try of each failing snapshot.

**Test.** `a_repair_that_finds_more_damage_is_tried_again_at_once`, which fails without the fix.
