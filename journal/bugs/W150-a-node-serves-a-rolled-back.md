# W150: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A node serves a rolled-back snapshot under `max_staleness_ms`, or one that a restore lost as the head. A stale answer's later pages do not say so.

**Test.** No test is expected to fail for this yet.
