# H769: a long build started again at each expired file (partly open)

**Found by** a model tester, in release 0.6.0.

**How it showed.** 600,000 rows on a store of 1 MB/s were indexed in 190 s. With one file rewritten every 3 s, and snapshots spared for 10 s, the build stood at 21% after 315 s. A large commit to a served table did the same, and its queries were refused meanwhile.

**Cause.** One missing file ended all tasks of a version. An outcome is found again only by the hash of its exact files, and the new list of files was cut at other places.

**Fix.** A build or a survey goes past a missing file, and leaves [a hole](../holes.md). That version is not published, but the next head's follows from it, as from any other. An alter does the same.

**What is left.** Other missing files still end a transition: a manifest that a task reads, a delete file that is applied to earlier files, and a data file whose keys an equality delete needs. Its builds are then found again only by their names.

**Tests.** `test_a_first_indexing_keeps_its_work_when_a_file_expires` in `tests/test_kept_work.py` fails without the fix. `test_a_commit_waits_for_a_file_that_is_missing` checks that no version with a hole is served, and `test_a_commit_keeps_its_work_when_its_delete_file_is_gone` is expected to fail.
