# W147: open

**Found by** a model tester, at bfd5146d.

**How it shows.** In a batch, an empty filter switches the other filter off.

**What must hold.** Both apply.

**Test.** No test is expected to fail for this yet.
