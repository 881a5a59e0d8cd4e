# B188: an aggregate counted its patterns three times

**Found by** a model tester, at e6a7a131.

**How it showed.** `sum` of a condition with 70 `LIKE`s was refused for having over 200.

**Cause.** The condition is bound up to three times, with one count.

**Fix.** Each binding counts anew.

**Test.** `test_an_aggregate_may_have_as_many_patterns_as_a_filter`, which fails without the fix.
