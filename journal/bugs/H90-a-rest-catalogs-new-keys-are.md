# H90: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A REST catalog's new keys are used only after five minutes.

**Test.** No test is expected to fail for this yet.
