# B126: open

**Found by** a model tester, at bfd5146d.

**How it shows.** After an alter, rows that were indexed are indexed again.

**Test.** No test is expected to fail for this yet.
