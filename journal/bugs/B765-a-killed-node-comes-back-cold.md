# B765: a killed node comes back with a cold disk

**Found by** a model tester, in release 0.6.0.

**How it showed.** A node that is killed comes back with an empty disk cache. Stop nodes with SIGTERM.

**Cause.** The cache's catalogue is written only when it is closed.

It is open. `test_a_killed_node_keeps_its_disk` in `tests/test_open_outages.py` is expected to fail.
