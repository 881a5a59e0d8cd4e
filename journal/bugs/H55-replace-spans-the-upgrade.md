# H55: a replace that spanned the upgrade ended the index

**Found by** a model tester, in the fix of W71. No release had it.

**How it showed.** A replace loaded the table under 0.3.0, and committed after the upgraded indexers had published. Queries then got "has no index".

**Cause.** The replace brought back a guard that names no index, and a log without the commit that the state rests on. The name did not count, since the state had seen a guard that named its index.

**Fix.** The name also counts for a sole index if the table's guard names none. A copy with such a guard has inherited it with the record, so under the original's name it would have had the index without a replace too. A copy's drop removes the guard, and its own index gets a new one.

**Test.** `it_outlives_one_that_began_with_the_guard_of_an_earlier_release`.
