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
