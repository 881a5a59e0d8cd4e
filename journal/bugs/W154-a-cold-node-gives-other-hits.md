# W154: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A cold node gives other hits while the store refuses a file of the directory.

**Test.** No test is expected to fail for this yet.
