# B952: `cells_scanned` leaves out the end of a closer look

**Found by** a model tester, at 5f7b4894. It is open.

**How it shows.** The last stage of a closer look reports no cells, although it can take 40% of the query's CPU time.

**Cause.** The coordinator counts the cells that it names, and in that stage the segments choose their own.

**Test.** None.
