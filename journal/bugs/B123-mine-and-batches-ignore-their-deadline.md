# B123: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `mine` and batches ignore their deadline in several waits, and `mine` stays silent while it plans.

**Test.** No test is expected to fail for this yet.
