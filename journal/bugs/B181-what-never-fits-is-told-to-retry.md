# B181: Sort keys that can never fit are told to retry

**Found by** a model tester, at 4bd9173f, as a twin of B124.

**How it showed.** An idle node with a pool of 1,536 MiB answered 429 for 1,749 MiB of sort keys.

**Cause.** Only counts were compared with what an idle node could hold.

**Fix.** Everything that grows under an allowance is, and gets 413 beyond it.

**Test.** `an_allowance_holds_the_most_that_it_was_asked_for_and_nothing_once_refused` in `admission/memory.rs`. It expected 429 for more than a client may ever hold, and now has a case for each status.
