# B122: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Python's `pages` fails once the side table is written.

**Test.** No test is expected to fail for this yet.
