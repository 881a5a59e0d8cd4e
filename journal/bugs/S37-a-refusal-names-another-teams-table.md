# S37: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A refusal names another team's table, and a refused subquery is not logged.

**Test.** No test is expected to fail for this yet.
