# H82: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Healthy nodes refuse up to 23% of the queries at half of their cores, while a second owner idles.

**Test.** No test is expected to fail for this yet.
