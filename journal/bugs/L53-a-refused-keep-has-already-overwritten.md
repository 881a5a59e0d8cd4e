# L53: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A refused `--keep` has already overwritten the kept export.

**What must hold.** A command that fails leaves the earlier file.

**Test.** No test is expected to fail for this yet.
