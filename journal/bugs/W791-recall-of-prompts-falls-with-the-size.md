# W791: the recall of prompts falls with the table's size

**Found by** [a run on 360M rows of 768 dimensions](../recall-at-768-dimensions.md#the-trend). The bug is open, and rests on a trend: no table has shown a recall under 0.95.

**How it shows.** Prompts have 0.999, 0.996, 0.990 and 0.979 at 3M, 12M, 48M and 360M rows. That leads under 0.95 somewhere between four and forty billion rows.

**Cause.** It has not been traced. [A model of a billion rows](../prompts-on-long-vectors.md#the-first-list-at-a-billion-rows) found the missed hits in groups that a stripe never opens. A prompt scores all entries at 12M rows, 79% at 48M and about 45% at 360M.

**Tried.** The least share of groups that a stripe opens falls with the root of their number, so that floor was the first suspect. With 200 prompts on 16M rows in one process, it makes no difference:

| Rule | Entries, of 157,000 | Recall |
|---|---|---|
| Unchanged | All | 0.997 |
| `least_groups=2` | 122,000 | 0.997 |
| `least_groups=0.2,least_entries=1` | 115,000 | 0.997 |
| The same with `late_hits=0.01,late_cells=0.02` | 140,000 | 0.997 |

So without the floor, a stripe still goes on while its later steps find hits. That may bound the loss at any size, but a table of 16M rows misses too few hits to show it.
The next step is to trace the missed hits of the largest table that one machine holds, with a thousand prompts.

**Test.** None, since no small table shows it.
