# B183: Wide rows are fetched twice (partly open)

**Found by** a model tester, at 163d7f14. H81's fix caused it.

**How it shows.** 100 pictures of 400 kB from a store of 4 MB a second took 13.3 s in place of 10.4 s. The docs promise a loss of half a second at most.

**Cause.** `overtime::check_rows` stops the fetch after 32 MiB, and what was under way is read again.

**Fix.** A fetch is judged by the stored size of its rows, which the page maps tell, before it reads any. And a heavy fetch joins the loads that the light lane has under way. The tester's script passes, and reads 40 MB.

**Cost.** A fetch waits for the page maps of all its files before it reads the first.

**Still open.** Page maps do not tell the decompressed size. Rows that pass 32 MiB only then are still stopped on the way, and those that have arrived but are not cached are read again.
For 25 MB of such rows, a node read 41 MB before, and 29 MB now. The same should hold for a query that outgrows its lane while it writes its answer. Handing the fetch over to the restarted query would close both.

**Tests.** `test_rows_that_outgrow_the_light_lane_are_read_once` fails on the earlier build, and its case of compressed rows is still expected to fail. `a_fetch_that_moves_to_the_background_takes_over_its_loads` was not run on the old code.
