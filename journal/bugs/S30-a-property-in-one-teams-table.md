# S30: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A property in one team's table makes an indexer purge or hand over another team's index.

**What must hold.** No table's properties outrank the registry or reach another table's index.

**Test.** No test is expected to fail for this yet.
