# B765: a killed node comes back with a cold disk

**Found by** a model tester, in release 0.6.0.

**How it showed.** A node that was killed came back with an empty disk cache.

**Cause.** The list of the cache's extents was written only when the cache was closed, and opening voided it.

**Fix.** The list is a log, to which each extent is added before anything reads it. On opening, a later extent replaces any that had its place or its bytes. The log begins anew when it has doubled.
Drops are not recorded. A dropped extent whose place was not used again comes back, and its bytes are still right. Nothing is synced, since readers verify checksums.

The test then still failed in 3 of about 55 runs on a busy machine. In the one that was examined, the file was still locked after the killed process had ended, so its successor took a temporary file. A node now waits up to 3 s for that lock.

| Option that lost | Why, by reasoning |
|---|---|
| Write the whole list every few seconds | A full disk reuses places all the time, so the list would name wrong bytes, and a node would pass for warm without being so |
| A fixed entry for each page | Opening would read a hundredth of the disk, and each drop would be a write |

**Cost.** Each extent takes one more write, of about 50 bytes. A node that shares its folder with a running one starts 3 s later. A kill while the log begins anew still empties the cache.

**Tests.** `test_a_killed_node_keeps_its_disk` in `tests/test_open_outages.py`, and `a_cache_that_is_never_closed_keeps_all_that_it_held_and_no_wrong_byte` in `crates/cluster/tests/cache.rs`.
Many tests relied on a kill to empty the disk, so the harness's `restart_node` now does that itself.
