# W107: an alter that was called off defines a later tag

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** The planner is killed after it has noted a takeover, and before it publishes. The user calls the alter off, commits, and keeps that snapshot before an indexer is back. The tag is searched with the definition that never served. So are the other snapshots of that time, once the index's folder is lost.

**Cause.** The registry's last takeover counted for every later snapshot, although it never took effect, and `note_for` believed it for a snapshot without a version. The next planner corrected only the snapshots that it served as the head.

**Fix.** An alter that calls off or replaces a pending definition withdraws that one's takeover, in the same write of the registry. It appends a takeover that gives the same snapshots back to the serving definition, since a record would bring back one that was removed.

That left two cases, so the fix of [W113](W113-an-alter-during-a-rebuild.md) has replaced it.

**Tests.** `test_an_alter_that_was_called_off_defines_no_later_tag` and `a_takeover_that_was_cut_short_defines_no_later_snapshot`.
