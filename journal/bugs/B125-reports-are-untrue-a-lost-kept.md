# B125: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Reports are untrue: a lost kept tag is not shown, and what gets 403 passes. `doctor` can leave its tag.

**Test.** No test is expected to fail for this yet.
