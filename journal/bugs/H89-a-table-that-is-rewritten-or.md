# H89: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A table that is rewritten or replaced into another folder can get no index, or no indexer. One that is registered again loses it to a copy.

**Test.** No test is expected to fail for this yet.
