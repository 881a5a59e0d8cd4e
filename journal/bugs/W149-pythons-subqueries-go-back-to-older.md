# W149: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Python's subqueries go back to older labels, and an export's `query` follows its branch.

**Test.** No test is expected to fail for this yet.
