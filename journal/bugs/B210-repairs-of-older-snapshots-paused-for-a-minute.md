# B210: repairs of older snapshots paused for a minute

**Found by** a model tester, at e6a7a131.

**How it showed.** After a fifth of an index's files were lost, older snapshots were refused for a minute while the indexer idled.

**Cause.** A try that only found another lost file counted as a failure, after which a snapshot is left alone.

**Fix.** Such a try is followed by no pause.

**Test.** There is none, since only the time differs. The tester's script shows it.
