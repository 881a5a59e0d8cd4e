# W91: Lucene's wildcard and ranges are read as punctuation (open)

**Found by** a model tester, in the fix of [W86](W86-lucene-operators-were-punctuation.md).

**How it shows.** `sl?pped`, `[cup TO mug]` and `{a TO z}` silently find nothing. So does `/sl.pped/`, which may be a path.

**Cause.** The fix lists the operators that it refuses, and these are not among them.

**Test.** `test_lucenes_wildcards_and_ranges_are_refused_too`.
