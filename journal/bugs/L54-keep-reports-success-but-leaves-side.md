# L54: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `--keep` reports success but leaves side snapshots to expire.

**What must hold.** Every snapshot that was read is kept before any row is written.

**Test.** No test is expected to fail for this yet.
