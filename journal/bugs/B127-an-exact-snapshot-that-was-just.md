# B127: open

**Found by** a model tester, at bfd5146d.

**How it shows.** An `exact` snapshot that was just served is refused in an outage of the catalog.

**Test.** No test is expected to fail for this yet.
