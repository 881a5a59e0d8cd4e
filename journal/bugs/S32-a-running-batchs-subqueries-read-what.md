# S32: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A running batch's subqueries read what neither the old policy nor the new allows.

**What must hold.** One request is judged by one policy.

**Test.** No test is expected to fail for this yet.
