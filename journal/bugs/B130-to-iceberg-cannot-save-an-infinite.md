# B130: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `to_iceberg` cannot save an infinite time.

**Test.** No test is expected to fail for this yet.
