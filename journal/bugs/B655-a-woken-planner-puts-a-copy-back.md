# B655: a woken planner puts a copy back

**Found by** a model tester, in release 0.6.0.

**How it showed.** A planner was paused while it wrote `state-copy.json`. Its write landed after its successor's, so the loss of the state file would have cost a rebuild of the later commits.

**Cause.** The write was unconditional.

**Fix.** It replaces only an older copy, by a conditional write.

**Cost.** One more read a minute, while the table changes.

**Test.** `a_paused_planner_cannot_put_an_older_copy_of_the_state_back` in `restores.rs`.
