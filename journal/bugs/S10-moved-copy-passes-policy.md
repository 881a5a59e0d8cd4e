# S10: a moved copy read another team's table

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** With the whole bucket allowed, a team registered a copy of another team's table, moved it to a folder of its own, and was served the original's rows.

**Cause.** A table whose folder bears its name counted as the original of every table with its UUID, and all of their folders lost their claims.

**Fix.** The name sets aside only the claims on that one folder.

**Twins.** S9 came from the same rule, and its fix removed the rule.

**Cost.** An original whose copy names the same write path outside that folder is refused there.

**Test.** `test_a_copy_that_has_moved_has_no_claim_on_the_originals_files` in `tests/test_confinement.py`.
