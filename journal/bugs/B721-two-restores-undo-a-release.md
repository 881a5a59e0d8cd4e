# B721: two restores in a row undid a release

**Found by** a model tester of [the decisions](../decisions.md), on real processes.

**How it showed.** A name was kept and released beside a running indexer. A backup from before the `keep` was restored, and then one from before the release. The name was served again, with the definition that it had had.

**Cause.** A release is no news to a registry without a note of the name, so that planners can prune old notes. The indexer therefore forgot it at the first restore.

**Fix.** A process keeps the last 1,024 releases that the registry has lost or pruned. It applies one only to a registry whose last decision on the name is among that release's predecessors, so none can undo a later `keep`.

**Cost.** A name and its decision's ids for each.

**Test.** `a_release_outlasts_a_backup_without_the_name_and_then_one_with_it` in `restores.rs`.
