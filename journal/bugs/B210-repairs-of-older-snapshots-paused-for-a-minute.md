# B210: repairs of older snapshots pause for a minute (open)

**Found by** a model tester, at e6a7a131.

**How it shows.** After a fifth of an index's files were lost, older snapshots are refused for about 55 s while the indexer idles.

**Cause.** It is unknown. The tester suspected the backfill's pause after a failed try.

**A failed attempt.** That pause was left out after a try that had found another lost file. The tester's script still took 54 and 55 s, so the change was undone.

**Test.** There is none. Which files are lost is random, so it would not fail every time.
