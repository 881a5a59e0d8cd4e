# H12: expiry after each commit starved the index, and a resumed planner stayed on a rolled-back snapshot

**Found by** a model tester, on release 0.3.0.

**How it showed.** Beside a writer that committed four times a second and expired all untagged snapshots, no version was published, and every query was refused from 55 s on. A planner that came back from a pause never undid what another had published meanwhile.

**Cause.** PyIceberg's expiry clears the head's parent, which the pipeline took for a rollback, so it dropped its work at each commit. Every snapshot that it then aimed at expired before its version was built. The resumed planner compared the head only with its own last version.

**Fix.** A head whose retained ancestors are all newer than the last one is reached by one more transition. The planner also builds the snapshot of its own guard if it has missed it, since that is the only one that lasts. And it starts again whenever the state's current version is not the one that it knows.

**Twins.** Backfill built nothing while the head's line was cut, and now builds what queries ask for.

**Cost.** Going back to a missed guard indexes a few commits twice.

**Tests.** The last two of `tests/changes/test_heads.py`.
