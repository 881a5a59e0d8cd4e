# W140: open

**Found by** a model tester, at bfd5146d.

**How it shows.** The head serves deleted rows, after missed commits, a tag, a rollback and upserts.

**Test.** No test is expected to fail for this yet.
