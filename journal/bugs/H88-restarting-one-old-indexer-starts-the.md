# H88: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Restarting one old indexer starts the upgrade that cannot be undone. New nodes get no pins from old indexers.

**Test.** No test is expected to fail for this yet.
