# H84: open

**Found by** a model tester, at bfd5146d.

**How it shows.** One unreadable table keeps restarted nodes unready, and a node whose mount failed is ready.

**Test.** No test is expected to fail for this yet.
