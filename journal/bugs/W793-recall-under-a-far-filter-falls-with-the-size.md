# W793: recall under a filter for far rows falls with the table's size

**Found by** [a run on a billion rows in a fleet's order](../billion-in-a-fleets-order.md#the-run). The bug is open.

**How it shows.** The kind `anti-correlated` has a vector, and a filter for the site that looks least like it.

| Table | Answers | Recall |
|---|---|---|
| 72M rows, episode after episode, in an earlier build | 100 | 0.991 |
| 360M rows of 768 dimensions, likewise | 210 | 0.980 |
| 1.18 billion rows in a fleet's order, idle | 730 | 0.958 |
| The same during ingest and the loss of a zone | 78 | 0.941 |

The last figure is under the promise, though within its error of the one above. The trend passes under 0.95 within a few billion rows.

**Cause.** It has not been traced, and no fix has been tried. [W791](W791-recall-of-prompts-falls-with-the-size.md) may be its twin, since all matching rows are far from such a query, as they are from a prompt.

**Test.** None, since no small table shows it.
