# H1: a long text that repeats aborted idle nodes

**Found by** a model tester, at release 0.3.0.

**How it showed.** With a text of 30 KB in 80,000 rows, and 0.3 MiB of Parquet, a node ran out of memory 2 s after each start, with no query.

**Cause.** A column's width is judged by its pages' size, and a dictionary makes those small. So the column counted as narrow, and each of its pages was written out in memory, row by row, to be copied to the disk cache.

**Fix.** Before a page is cut for the cache, the lengths of the dictionary's entries that it refers to are added up. Over 16 MiB, the cache keeps only an empty directory for it. That misses every row, and keeps warming from trying again.

**Twins.** An ordinary fetch keeps pages by the same function, and so has the same bound. A scan had the same fault (H10).

**Cost.** Such a page is read from the store at each fetch. The format is unchanged.

**Copied for ever.** If each page was under that bound but one file's pages together exceeded the disk cache, an idle node copied them again every five seconds. The room for columns was measured only from files whose copy was complete.
Warming now tells the size of each page that it hands to the cache, whether or not the disk keeps it, and the plan fits files by their own sizes. That also covers a file of very many short columns.
Such a file is read once, or twice when the disk first proves short. It and the older files of its list are then cached only as queries read them.

**Tests.** `tests/test_memory_bounds.py`: `test_a_long_text_that_repeats_is_not_expanded_for_the_cache` and `test_an_idle_node_stops_copying_a_column_that_outgrows_its_disk`.
