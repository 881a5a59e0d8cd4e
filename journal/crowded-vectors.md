# Rows that their codes cannot tell apart

## The problem

Two checks by models that had not written the code found recall far below 0.95 on data unlike the benchmark's: map coordinates in
dense towns, and thousands of near copies, as from a camera that stands still. A centroid has 8 bits a value. Rows that lie closer
than one step all have nearly the same residual, which is the centroid's rounding, so three assumptions failed.

| Assumption | Recall@10 | Change | After |
|---|---|---|---|
| Beyond `4 × limit + 256` candidates, all are ties and need no read | 0.45 to 0.90 | No cap. Many are ranked a part at a time, and each part's exact scores rule out others | 0.93 to 1.0 |
| Residuals point in random directions, so a cell whose rows would all have to lean towards the query holds none | 0.85, with 200,000 near copies that filled some segments and shared one | The square of the centroid's rounding is taken off a cell's score | 1.0 |
| Rows' errors are independent, so 1.1 to 1.5 deviations cover a small crowd | 0.93, and 0 for single queries | Bounds cover 3.5 deviations where half of the best estimates lie within half a deviation. The coordinator widens them too when twice `limit` rows tie | 0.984 to 1.0 |

The third was first put down to the stopping rule. Scanning 250 cells at once changed nothing, letting all rows past their signs gave 0.94,
and the widest bounds gave 0.99.

## Options

| Option | Verdict |
|---|---|
| Document the cap, and point to `exact` | Dropped: a default must keep the promise |
| The widest bounds always | Not built: every query would read more vectors, for a case that is easy to detect |
| Stop once a few hundred reads all tie | Not built: it would miss a few nearer rows among many copies |
| Finer centroids | Not built: they are most of what is mounted, and any precision has a crowd below it |

## Cost

The reference mix took 4.3 store requests and 55 kB a query before and after. On a store without delays, a query into 200,000 near copies
took 0.05 to 0.4 s, and one into 800,000 exact copies 0.4 s. Copies that were clustered together are still read only `limit` times, so a vector that recurs
in thousands of segments costs thousands of reads, where the cap allowed 296.
