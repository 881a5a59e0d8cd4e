# S33: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A column mask ends the guard on a table's files. A new mask is missed while the ETag stays, as on Polaris.

**Test.** No test is expected to fail for this yet.
