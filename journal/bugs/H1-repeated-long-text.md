# H1: a long text that repeats aborted idle nodes

**Found by** a model tester, at release 0.3.0.

**How it showed.** With a text of 30 KB in 80,000 rows, and 0.3 MiB of Parquet, a node ran out of memory 2 s after each start, with no query.

**Cause.** A column's width is judged by its pages' size, and a dictionary makes those small. So the column counted as narrow, and each of its pages was written out in memory, row by row, to be copied to the disk cache.

**Fix.** Before a page is cut for the cache, the lengths of the dictionary's entries that it refers to are added up. Over 16 MiB, the cache keeps only an empty directory for it. That misses every row, and keeps warming from trying again.

**Twins.** An ordinary fetch keeps pages by the same function, and so has the same bound. A scan had the same fault (H10).

**Cost.** Such a page is read from the store at each fetch. The format is unchanged.

**Still open.** If each page is under that bound but one file's pages together exceed the disk cache, an idle node copies them for ever. The room for columns is measured only from files whose copy is complete.

**Tests.** `tests/test_memory_bounds.py`: `test_a_long_text_that_repeats_is_not_expanded_for_the_cache`, and for what is open `test_an_idle_node_stops_copying_a_column_that_outgrows_its_disk`.
