# W107: an alter that was called off defines a later tag

**Found by** a model tester, on real processes.

**How it shows.** The planner is killed after it has noted a takeover, and before it publishes. The user calls the alter off, commits, and keeps that snapshot before an indexer is back. The tag is searched with the definition that never served. So are the other snapshots of that time, once the index's folder is lost.

**Cause.** The registry's last takeover counts for every later snapshot, although it never took effect, and `note_for` believes it for a snapshot without a version. The next planner corrects only the snapshots that it serves as the head.

**Tests.** `test_an_alter_that_was_called_off_defines_no_later_tag`.
