# B213: after a deep rollback, a Python call outlasted its timeout

**Found by** a model tester of the fix of W215, which caused it.

**How it showed.** With 16 undone snapshots and a catalog that took 0.4 s, one search took 13.6 s under `timeout_s=3`.

**Cause.** `Prober._advance` asks about each snapshot that the client has seen, and prolonged its time at each refusal.

**Fix.** Once the time is up, a further refusal ends the call with `IndexBehind`. The client remembers what it has given up, so the next call goes on from there.

**What lost.** A bisection would give up snapshots that no node has refused, which is how [W215](W215-python-goes-back-past-a-standing-snapshot.md) came about.

**Cost.** Such calls fail in time, where one was answered late.

**Test.** `test_a_deep_rollback_takes_no_call_far_past_its_timeout` in `tests/client/test_lagging_nodes.py`, which failed without the fix for each kind of call.
