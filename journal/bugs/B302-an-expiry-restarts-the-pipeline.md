# B302: with commits, an expiry during a publication restarted the pipeline

**Found by** the runs in [expiry-without-commits](../expiry-without-commits.md#measured). Beside a writer that retains only the head, a commit took 10 to 23 s to become searchable, against a target of 10 s.

**Cause.** The guard lands on the newest head, whose version is often not built yet. The version before it may then be served, since the guard keeps its files. But nothing keeps its snapshot, which expired during the 0.3 s of its publication.
That error ended the whole pipeline, and with it the version of the guard's snapshot. The next pipeline began at a later head, and waited 4 s for the next commit of tags. A trace had seven such restarts in 60 s, three of them in a row.

**Fix.** Such a version is passed over, and the next one is published. Its batches stay open until then, since later versions rest on their objects.

| The study's case `eager`, with commits | p50 | p99 |
|---|---|---|
| Before | 6.5 s | 17.8 s |
| After | 3.6 s | 6.4 s |

Each is one run of 60 s, with a debug build on four cores. What is left is the 4 s between commits of tags, and a second for the publication that was in vain.

**Test.** `tests/changes/test_eager_expiry.py`. It depends on a race, and failed in four of five runs without the fix.
