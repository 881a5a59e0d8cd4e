# Checking release 0.6.0 again, and the first fixes after it

Model testers who wrote none of the code tried the real programs. Each find has [an entry](bugs/README.md).

| What was tried | What held | Finds |
|---|---|---|
| 0.6.0 under restores of the catalog, wrong clocks, full disks and cuts | 3,939 answers through 280 faults. The checker also flagged refusals and late replies on its two full cores, which were not traced | H769 |
| Its clients, and Iceberg's format 3 | 19 histories equalled Spark, and 2,034 exports, batches and sets equalled a scan | B750 to B756, with W751 |
| Its operator's tools, vended keys and policies | 7,070 answers, and 2,384 with `max_staleness_ms: 0` | H760 to B768 |
| The fixes of `since` | 2,138 answers, and three followers of 14,760 rows | W780, the rest of W603, and three regressions, all fixed |
| The fixes of restores | About 50 random restores | A lease in an old backup, which is fixed, two faults of the manual's remedy, B720 and B721 |
| The fixes of recall | Clips had 1.000, and about twenty new tables at least 0.95 | The rest of W601, and W781 |
| The fixes of memory, with the new routing | 2,069 answers equalled DuckDB, and a history of 2,430 requests had no violation | The rest of H620, and H783 |

No tester has tried the fixes of admission, of the disk, of the web page, of the recipe, of windows, of repeats or of S614, nor the second fixes of `since` and of restores.

## Runs of the whole suite

One run shared the machine with seven builds, at a load of over 400, and was stopped after a sixth of the Python tests. Its failures were writes that timed out on a stalled disk, two waits of the indexers' histories, and two tests of the page cache whose folder was in memory.
A second had its files in memory, and passed four fifths of the tests on shared cores but for three. One showed [H782](bugs/H782-tagging-loses-to-a-quick-writer.md), one showed that H763 was fixed, and one had asked a node before it served an altered index.
Two whole runs followed on an idle machine. The first failed H782's test again, and the test of replicas, which no longer got enough CPU time on shared cores. The second failed only two tests whose program had been copied from a folder that was gone. Both passed once it was built again.

## What the fixes cost the main job

This is `bench/reference.py` on 20M rows in a fleet's order, with 800 queries and 200,000 new rows a second. Release 0.6.0 and commit 07c9cbc7 ran in turn on an idle machine of 32 cores.

| Three runs each | 0.6.0 | With the fixes |
|---|---|---|
| Failed queries, of 32,102 | 435, 0 and 59 | None |
| The p99, in ms | Over 1% failed, 667 and 1,515 | 441, 266 and 267 |
| CPU ms a query | 15.8, 15.5 and 15.2 | 15.6, 15.2 and 15.2 |
| The indexers' CPU seconds | 426, 377 and 369 | 394, 380 and 378 |
| The p99 until a commit is searchable, in s | 12.7, 9.5 and 10.0 | 9.1, 6.5 and 6.4 |
| Bytes from the store for a query, in kB | 394, 394 and 398 | 273, 305 and 298 |
| Wrong answers, of about 1,400 checked | None | None |

The targets of 200 ms and 10 CPU ms are not met. The changes were not timed apart, so the gain cannot be given to one of them.
