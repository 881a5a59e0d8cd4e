# W146: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `--keep` makes `--as-of` read today's labels, and `--ref` use another metric. `--repeat` can ignore `--as-of`.

**What must hold.** Keeping changes no answer.

**Test.** No test is expected to fail for this yet.
