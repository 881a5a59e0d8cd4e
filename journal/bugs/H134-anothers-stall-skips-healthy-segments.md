# H134: Another query's stall gets healthy segments skipped (open)

**Found by** a model tester, at 163d7f14. H108's fix caused it.

**How it shows.** Beside a stalled read of another table, 13 of 16 searches with `allow_partial` ended at half of their deadline. `skipped` named the segments.

**Cause.** `await_stall` asks for the oldest read of the whole node.

**Next step.** No fix was tried yet. Ask for the waits of this query alone. H108's fix stays, since that hit queries of any cost. Its test should also demand that only the stalled segment is skipped.

**Test.** None yet. The tester's script depends on timing.
