# B221: Python's `timeout_s` cut the first try's deadline

**Found by** a model tester, at f4522167.

**How it showed.** With `timeout_s=0`, a search with `deadline_ms=20000` was sent with 1 ms, and failed on a healthy node. The docs say that `timeout_s` bounds retrying, and that a node gets `deadline_ms`.

**Cause.** Every request's deadline was cut to the call's remaining time.

**Fix.** A request of the first try may run until its own deadline, counted from the start of that try, so the client's probes add nothing to it. Retries still end with `timeout_s`.

A second model tester showed that the fix of B213 still ended a first try at `timeout_s` after a rollback. It now goes by the same time, which `test_the_first_try_follows_a_rollback_for_its_whole_deadline` checks.

**Cost.** A call whose `timeout_s` is below its `deadline_ms` can take the longer of the two.

**Test.** `test_the_timeout_cuts_only_the_deadlines_of_retries` in `tests/client/test_retries.py`, which failed without the fix.
