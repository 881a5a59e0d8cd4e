# W921: a follower kept the time of a fast clock

**Found by** a model tester, at 79f52bf0. The fix of W602 caused it, and no release has it.

**How it showed.** A node's clock was an hour fast for 3 s. A follower of `seen > now() - INTERVAL 10 MINUTE` then missed every new row, without an error.

**Cause.** Each node took the later of its own time and `since.now`, so that no follower would go back in time. Right clocks thus carried the wrong time on.

**Fix.** A node takes `since.now` only if that is less than a minute ahead, which is the doubt that `as_of` allows.

**Cost.** After a larger jump, rows that had stopped matching by the wrong time come a second time.

**Test.** `test_only_a_time_that_is_a_little_ahead_is_carried_on` in `tests/changes/test_since_after_trouble.py`.
