# H87: open

**Found by** a model tester, at bfd5146d.

**How it shows.** The store's 403 counts as a missing file, in four ways. So does `NoSuchBucket`.

**Test.** No test is expected to fail for this yet.
