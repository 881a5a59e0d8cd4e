# H769: a long build starts again at each expired file

**Found by** a model tester, in release 0.6.0.

**How it showed.** 600,000 rows on a store of 1 MB/s were indexed in 190 s. With one file rewritten every 3 s, and snapshots spared for 10 s, the build stood at 21% after 315 s. A large commit to a served table did the same, and its queries were refused meanwhile.

**Cause,** by reading. One missing file ends all tasks of a version. An outcome is found again only by the hash of its exact files, and `pack` cuts the new list of files at other places, so finished work is not found. [H73](H73-indexers-do-not-back-off.md) also loses finished work.

It is open. `test_a_first_indexing_keeps_its_work_when_a_file_expires` in `tests/test_open_outages.py` is expected to fail.
