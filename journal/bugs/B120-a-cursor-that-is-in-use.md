# B120: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A cursor that is in use dies: after an alter, after a merge and an expiry, if its labels began empty, or with a subquery on a kept name.

**Test.** No test is expected to fail for this yet.
