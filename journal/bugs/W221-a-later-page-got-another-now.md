# W221: a later page got another `now()`

**Found by** a model tester, at b7e88470.

**How it showed.** Only an aggregate used `now()`. The second page left it out, and the third then worked it out for a later time.

**Cause.** A cursor held the time only if its own page had used it.

**Fix.** It also passes on that of the page before. It costs nothing.

**Test.** `test_a_page_that_does_not_use_now_passes_it_on`, which fails without the fix.
