# H632: create on a copy stops the original

**Found by** a model tester, in release 0.6.0.

**How it showed.** While the old release ran, the new `index create` on a copy stored their shared registry in the new format. The old nodes then refused the original.

**Cause.** Only the upgrade of an index looked for old indexers, and only on that index.

**Fix.** `create` and the upgrade, which alone bring a new format into a registry, refuse while an old planner works on any of its indexes. `create` also waits for one that is about to take a free lease.

The check first lay in the function that writes a registry. A model tester then restored a backup with an old lease in it. That stopped the new indexer as it wrote back what it knew, and so [S610](S610-restore-accepts-a-folder-again.md) returned.

**Cost.** Such a `create` waits for up to 12 s, until the other indexes are upgraded.

**Test.** `test_no_create_on_a_copy_stops_the_old_indexers_of_its_original` in `tests/formats/test_upgrade_to_format_8.py`.
