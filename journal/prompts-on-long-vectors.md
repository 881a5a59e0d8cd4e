# Do prompts keep their recall on large tables of 768 dimensions?

A study found that the directory's first list held only 0.74 of the prompts' hits at a billion rows of 768 dimensions, against 0.97 at 256. It had no marks and no later rounds.

**The whole search keeps the promise up to 48M rows. At a billion rows the question is open,** and only the marks can save it there.

## The whole search

These are of `corpus reference:768 --rows N --segment-rows 1000000 --ranker directory`, with one, two and five shards and 100 queries a kind. They are of the search of bb048b95. With the fix of W226, the largest has the same recalls.

| Rows | Prompt | Rare prompt | Entries that a prompt scores, of all | Marks | Scanned cells |
|---|---|---|---|---|---|
| 3M | 0.999 | 1.000 | All 29,000 | 76,000 | 1,120 |
| 12M | 0.996 | 1.000 | All 118,000 | 170,000 | 1,270 |
| 48M | 0.990 | 0.992 | 374,000 of 472,000 | 1,300,000 | 1,150 |

From 3M to 48M rows, the entries grow with an exponent of 0.92, and the misses with one of about 0.8. That rests on 1, 4 and 10 missed hits.
At these sizes a prompt opens most groups. Made to score only a third of the entries at 48M rows, it had 0.981.

## The first list at a billion rows

`directory_cost --rows 250000000 --times 4 --dimensions 768 --stripes 1 --levels 1 --shards 8 --queries 50` stands for one stripe of four, and counts each query's best three hits. It has no marks, and its times are of a busy machine.

| Change | Million entries | Hits in the list | CPU ms |
|---|---|---|---|
| None | 4.5 | 0.63 | 156 to 193 |
| Two and four times the doubt in the entries' first layer | 4.5 | 0.63 | 226, 274 |
| A margin of 3.3 deviations for that layer, as segments have | 4.5 | 0.63 | 238 |
| `least_groups` of 11, in place of 8 | 5.4 | 0.76 | 203 |
| 14 | 5.7 | 0.78 | 200 |
| All groups | 10.0 | 1.00 | 361 |

So the missed hits lie in groups that the stripe never opens. A longer scan of the list cannot find them, and the stripe's own rule sees no reason to go on. The first layer's margin was a wrong guess, here as on `scenes:768` and `arms:512`.
New frames had 0.95 in the same run, and frames that show a rare event 0.88, so prompts are only the worst kind.

The marks file each entry's offset from its group, and each stretch's residual, so that such hits are found. On [a real cluster](billion-with-marks.md), prompts had 0.980 at a billion rows of 256 dimensions. No run has had marks at that size with 768.

## What to do next

Run the corpus at 200M rows or more, which takes about 110 GB. If prompts fall under 0.97 there, let a remote query on long vectors open all groups. That doubles its list's time, and adds about 7 CPU ms to the mix at a billion rows.
That change was not made, since no whole search has shown a need for it.
