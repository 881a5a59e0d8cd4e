# H91: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Python's own `at_least` fails queries in outages that they should outlast.

**Test.** No test is expected to fail for this yet.
