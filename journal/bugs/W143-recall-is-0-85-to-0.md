# W143: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Recall is 0.85 to 0.93 for plain queries when episodes start alike. 0.4.0 has 0.99.

**Test.** No test is expected to fail for this yet.
