# W921: a follower kept the time of a fast clock

**Found by** a model tester, at 79f52bf0. The fix of W602 caused it, and no release has it.

**How it showed.** A node's clock was an hour fast for 3 s. A follower of `seen > now() - INTERVAL 10 MINUTE` then missed every new row, without an error.

**Cause.** Each node took the later of its own time and `since.now`, so that no follower would go back in time. Right clocks thus carried the wrong time on.

**A first fix failed.** It took `since.now` only if that was under a minute ahead. Another model tester lost 30 of 40 rows to a clock that was 50 s fast, and got each row 15 times beside one that was 90 s slow. No bound serves both.

**Fix.** Both followers send `now` from their own clock, so the nodes' clocks do not count. A node no longer looks at `since.now` for its time.

**Cost.** A follower's `now()` is as wrong as its own machine's clock. If that jumps back, some rows come twice.

**Tests.** `test_followers_bring_their_own_time` in `tests/test_followers.py`, and `test_a_time_that_lies_ahead_is_not_carried_on` in `tests/changes/test_since_after_trouble.py`.
