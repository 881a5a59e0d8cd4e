# B121: open

**Found by** a model tester, at bfd5146d.

**How it shows.** An expiry that races with the guard's move ends a cursor after 14 s, which may be why a test fails now and then. So does one after a compaction without a summary.

**Test.** No test is expected to fail for this yet.
