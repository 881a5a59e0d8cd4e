# W151: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A kept name changes its definition when the index is moved. A restored folder of 0.4.0 serves an old one.

**Test.** No test is expected to fail for this yet.
