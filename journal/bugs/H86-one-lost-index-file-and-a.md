# H86: open

**Found by** a model tester, at bfd5146d.

**How it shows.** One lost index file and a large delete stop the index for good.

**Test.** No test is expected to fail for this yet.
