# H632: create on a copy stops the original

**Found by** a model tester, in release 0.6.0.

**How it showed.** While the old release ran, the new `index create` on a copy stored their shared registry in the new format. The old nodes then refused the original.

**Cause.** Only the upgrade of an index looked for old indexers, and only on that index.

**Fix.** The one function that writes a registry refuses to raise its format while an old planner works on any of its indexes. `create` also waits for one that is about to take a free lease.

**Cost.** Such a `create` waits for up to 12 s, until the other indexes are upgraded.

**Test.** `test_no_create_on_a_copy_stops_the_old_indexers_of_its_original` in `tests/formats/test_upgrade_to_format_8.py`.
