# B4: `as_of` and `at_least` refused snapshots that they should have served

**Found by** the history checker and a model tester of histories, at release 0.3.0.

**How it showed.** `as_of` a time just before a rollback got 410 after 101 more commits, as did a tagged snapshot's time after Java's expiry. Eight seconds of 503 on old metadata broke `at_least` for good.
`at_least` an old snapshot failed beside one slow node.

**Cause.** `as_of` looked only at the files that the present metadata lists. The search for expired ancestors took a failed read for a missing file, and recorded the gap. `at_least` waited for the very newest version, which waits for its owners.

**Fix.** `as_of` follows the oldest listed file to its own list, as far back as it must. A read that may yet succeed fails the publication, which is tried again. `at_least` asks whether `main` leads from its snapshot to the served one, and takes that.

**Still open.** If the metadata file of that time has been deleted, `as_of` still gets 410. Recording each head's time in the index's log would close that.

**Cost.** One read for each 100 commits back, on every such query. An `at_least` that the served root cannot settle takes a second read of the catalog.

**Tests.** The last three in `tests/changes/test_history.py`, of which one is expected to fail, and the `at_least` test in `tests/faults/test_outages.py`.
