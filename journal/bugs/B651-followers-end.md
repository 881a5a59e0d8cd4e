# B651: followers ended, or could not start

**Found by** model testers, in release 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| `--follow --format csv` ended when the table gained a column | Each page had to have the first one's schema | Later pages are cut to the header's columns. A column that is gone is an error which names it |
| The command ended after an outage of 0.7 s | It had the three retries of a single query | It has a minute, as Python has. When it ends, it prints the flags with which to go on |
| Neither client could start on a table without a snapshot | `since` needs a snapshot | Until there is one, every match is new, so they ask without `since` |

**Still open.** A follower ends if its last snapshot expires between two rounds, even with commits. No tag protects it, since a tag for each round would be a commit a second.
The version that has just been replaced could answer, but `since` promises to refuse an expired snapshot, and a request does not show that it comes from a follower.

**Tests.** `tests/test_followers.py`. Its last test is expected to fail.
