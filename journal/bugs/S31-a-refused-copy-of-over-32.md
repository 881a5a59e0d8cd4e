# S31: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A refused copy of over 32 partitions gives another team's values.

**What must hold.** The check covers every folder, and comes before any cache.

**Test.** No test is expected to fail for this yet.
