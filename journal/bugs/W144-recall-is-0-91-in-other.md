# W144: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Recall is 0.91 in other scenes when episodes drift. 0.4.0 has 0.998.

**Test.** No test is expected to fail for this yet.
