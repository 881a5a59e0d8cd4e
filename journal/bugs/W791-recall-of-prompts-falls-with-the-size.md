# W791: the recall of prompts falls with the table's size

**Found by** [a run on 360M rows of 768 dimensions](../recall-at-768-dimensions.md#the-trend). The bug is open, and rests on a trend: no table has shown a recall under 0.95.

**How it shows.** Prompts have 0.999, 0.996, 0.990 and 0.979 at 3M, 12M, 48M and 360M rows. That leads under 0.95 somewhere between four and forty billion rows.

**A wrong guess.** [A model of a billion rows](../prompts-on-long-vectors.md#the-first-list-at-a-billion-rows) found the missed hits in groups that a stripe never opens, and the least share that it opens falls with the size.
But at 16M rows the recall is 0.997 with and without that floor, since a stripe goes on while its later steps find hits. At 45M, opening all groups changes no hit.

**Where the misses lie.** These are of `corpus reference:768 --rows 45000000 --segment-rows 1000000 --stripes 3 --shards 2 --ranker directory --queries 600 --kinds 'mix: prompt'`, with each `--rule` by itself.

| Rule | Recall | Entries | Marks | Scanned cells |
|---|---|---|---|---|
| Unchanged | 0.995 | 370,000 | 553,000 | 1,200 |
| `least_groups=1000` | 0.995 | 442,000 | 546,000 | 1,190 |
| `missed_in_cells=0.001` | 0.998 | 372,000 | 556,000 | 1,410 |
| `list_loss=0.00002,head_loss=0.001` | 0.999 | 369,000 | 549,000 | 2,160 |
| `remote_chance=0.97` | 0.999 | 370,000 | 1,311,000 | 1,230 |

So a missed hit lies in a cell that ranks a little behind the last scanned one, and it has a mark that the deep probe did not read. That probe has a fixed chance of about 0.88.

**Likely cause.** The larger the table, the further behind such cells rank, and the more hits depend on that chance. By the misses, they are 4% of the hits at 45M rows and 17% at 360M. A witness should then call for a deeper probe, but one that agrees only faintly is taken for a hit by chance. That was not traced.

**Not taken.** `remote_chance=0.97` has the same effect at any size. By arithmetic it adds about 6 CPU ms to the mix at a billion rows, and nobody has tried it on a table that misses more. Setting the chance by the share of a search's hits that only the probe found would charge only the queries that need it.

**Test.** None, since no small table shows it.
