# W142: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Recall is 0.80 when the filter leaves out the query's own scene. 0.4.0 has 0.998.

**Test.** No test is expected to fail for this yet.
