# B651: followers ended, or could not start

**Found by** model testers, in release 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| `--follow --format csv` ended when the table gained a column | Each page had to have the first one's schema | Later pages are cut to the header's columns. A column that is gone is an error which names it |
| The command ended after an outage of 0.7 s | It had the three retries of a single query | It has a minute, as Python has. When it ends, it prints the flags with which to go on |
| Neither client could start on a table without a snapshot | `since` needs a snapshot | Until there is one, every match is new, so they ask without `since` |
| A follower ended if its last snapshot expired between two rounds | No tag protects that snapshot, since a tag for each round would be a commit a second | `since` takes an expired snapshot for as long as the state lists it as served within the hold. The log keeps its version for that time |

Clean-up already spared such a version's files for the hold, and with commits the table's too. Without commits, a round that needs a deleted data file still gets `snapshot_expired`, as one with `max_distance` may.

A snapshot that expires before its version is published is not listed, so a follower still ends on it, as a model tester showed. That takes an expiry which does not spare the five minutes that the manual asks for without commits.

**A test was replaced.** One demanded that `since` refuse an expired snapshot at once. It now demands that after the hold.

**Tests.** `tests/test_followers.py`.
