# H40: an indexer held many huge pages at once

**Found by** a model developer, as a twin of H17, before release 0.4.0.

**How it showed.** With `--memory 1GiB`, an indexer took 1,645 MiB on five commits of 20,000 texts of 20 KB each, written by PyIceberg.

**Cause.** PyIceberg ends a page after 20,000 values, however long they are, and a scan holds a page whole. Tasks open files ahead by their stored size, so every open file held such a page, and no estimate counted it.

**Fix.** A file's footer tells the size of its chunks and the number of their pages. What its pages of strings will take now counts against the files that a task opens ahead. From 64 MiB on, it also waits for a share of a quarter of `--memory`, which all tasks draw on.
The page itself cannot be streamed, since PyIceberg puts those first 20,000 values in a dictionary. So one such file may always be read, like one task of each kind.

**Cost.** Files with huge pages are read one or a few at a time, and a commit's file can wait for those of a merge. A footer without counts of pages, as DuckDB writes, has each chunk taken for one page.

**Test.** `test_an_indexer_takes_turns_with_huge_pages_of_text` in `tests/test_memory_bounds.py`.
