# B228: an anchor stays where `main` only follows branches (open)

**Found by** a model tester, in the last fix of L81, on Iceberg's REST catalog.

**How it shows.** Each job wrote to a branch of its own before `main` was moved to the previous job's. The anchor was still on the first job's snapshot after the twelfth.

**Cause.** The head is then never the newest snapshot, so `may_hide_a_rollback` always holds. That fix stays, since the loss of files was worse.

**Fix.** None has been tried.

**Test.** There is none.
