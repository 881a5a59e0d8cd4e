# H38: one node's hung cache disk failed `at_least` on all nodes, and that node outlived SIGTERM

**Found by** a model tester of recorded histories, before release 0.4.0.

**How it showed.** With one of three nodes' `--cache-dir` hanging, up to 9 of 10 queries with `at_least` on a new commit got `index_behind` from the healthy nodes. A disk that took 0.7 s an operation did the same, less often.
The node still ran 80 s after SIGTERM.

**Cause.** A new version waited up to 5 s for every owner's copies, which is the whole default deadline. [H22](H22-hung-cache-disk.md) had bounded only reads. A node that stopped waited for its writer without a limit.

**Fix.** Each part has two owners, so once all nodes but one are warm, that one gets only a second more. This holds whatever makes it slow.
A node also stops counting its copies as awaited while a write has been waiting for a second, which covers a cluster of one node and several hung disks. A node that stops gives its disk 5 s.

**What was not chosen.** Giving up on a late write would make the node read the same segment from the store every few seconds for as long as the disk hangs.

**Cost.** If one owner's copy takes over a second longer than all others, queries go to its second owner until it is done. A disk that needs over 5 s to take its last writes starts empty the next time.

**Tests.** `tests/test_hung_disk.py`, which stops the writer's thread, and `one_late_owner_is_left_behind_if_the_others_are_warm`.
