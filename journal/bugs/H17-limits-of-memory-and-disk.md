# H17: stated limits of memory and disk did not hold

**Found by** a model tester, at release 0.3.0. It is fixed only for a node that starts on a full disk.

**How it showed.** A node that started while its cache's disk was full had no disk cache until it was restarted.

**Cause.** Opening the cache wrote zeros over the file's header, and gave the disk up if that failed.

**Fix.** Only a file with a valid list needs that write. If it fails, or there is no list, the file is emptied, which takes no room. The cache then shrinks and grows as it does when the disk fills later.

**Twins.** A disk on which not even the folder or an empty file can be made still leaves the node without a disk cache.

**Cost.** None.

**Still open.** An indexer reckons 150 bytes a row for all filter columns, and so can take twice its `--memory`. A page of lists is never streamed. No fix was tried.

**Tests.** `tests/test_full_cache_disk.py`, and for lists `test_a_page_of_lists_of_pictures_is_read_in_bounded_memory` in `tests/test_memory_bounds.py`.
