# H17: stated limits of memory and disk did not hold (partly open)

**Found by** a model tester, at release 0.3.0.

## A full disk

**How it showed.** A node that started while its cache's disk was full had no disk cache until it was restarted.

**Cause.** Opening the cache wrote zeros over the file's header, and gave the disk up if that failed.

**Fix.** Only a file with a valid list needs that write. If it fails, or there is no list, the file is emptied, which takes no room. The cache then shrinks and grows as it does when the disk fills later.
A disk on which not even the folder or an empty file can be made still leaves the node without a disk cache.

**Test.** `tests/test_full_cache_disk.py`.

## Long filter values

**How it showed.** With `--memory 1GiB`, an indexer took 2,093 MiB on a filter column of 1.5 KB strings, and 1,465 MiB on lists of 100 integers.

**Cause.** A task was reckoned at 150 bytes a row for all filter columns, and only text cut a segment. The allocator's kept pages added to that (H8).

**Fix.** A filter's builder counts its values and its keys' bytes. What they take beyond those 150 bytes counts as text: it cuts the segment, is recorded with it, and so bounds merges and runs too.

**Cost.** Tables with long filter values, or with more than about eight filter columns, can get smaller segments. The format is unchanged.

**Test.** `test_long_filter_values_are_cut_into_segments_that_fit_in_memory` in `tests/test_memory_bounds.py`.

## Pages of lists

**How it showed.** A query for one row of a list of pictures made a node grow by 871 MiB.

**Cause.** Only flat columns were sifted. Mapping a chunk of lists also decompressed each page whole, to count its rows.

**Fix.** Both now stream, and read a page's levels from its start. A sift follows a row into the pages that it spans.

**Twins.** A page was judged by its stored size alone, so 20,000 logs that compress well were decompressed whole. Pages of narrow columns were never sifted. Both now are from 128 MiB, which a page's header tells.
A scan took 16 rows at a time, which long entries of a dictionary could make exceed 1 GiB. It now takes as many as fit a batch.

**Cost.** The first fetch from a page that is huge only once decompressed reads it twice, and concurrent fetches from it no longer share the read.
Smaller pages are still held whole. Sifting them would keep DuckDB's pages of short texts out of the cache. A first fix sifted wide pages from 32 MiB decompressed, and a model tester showed that 128 look-ups in one page of 60 MiB then each read it, and timed out.

**Tests.** `test_a_page_of_lists_of_pictures_is_read_in_bounded_memory` and `test_a_page_that_is_huge_only_once_it_is_decompressed_is_read_in_bounded_memory` in `tests/test_memory_bounds.py`, and the tests of sifting in `crates/pages/tests/pages/fetching.rs`.

**Still open.** A page that takes 32 to 128 MiB only once it is decompressed is held whole. Sifting such pages was tried, but concurrent look-ups then no longer shared the read, and up to half of them timed out.
The smaller case of `test_a_page_that_is_huge_only_once_it_is_decompressed_is_read_in_bounded_memory` must fail.
