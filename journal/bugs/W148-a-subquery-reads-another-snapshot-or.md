# W148: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A subquery reads another snapshot or schema than it should: on the web page, in a batch, in `mine`, and on a later page.

**Test.** No test is expected to fail for this yet.
