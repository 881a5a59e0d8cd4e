# W609: nodes ignore commands after a restore

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a restore of `_lakepin`, a running node went on serving an index that was then dropped. It counted 100 rows where a new node counted 300.

**Cause and fix.** Those of [L608](L608-restore-undoes-a-command.md), since nodes follow an index by the same code. They also compare their lists of folders by a digest now, since two lists could have one revision.

The tester's script asked its second node, of another cluster, as soon as the first had a commit. It was run with a wait for both, which took 0.1 s more, and still shows the fault on 0.6.0.

**Tests.** The second in `tests/changes/test_restored_indexes.py`, and `restore_histories.rs`.
