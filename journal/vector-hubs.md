# Rows that every prompt wants

Hubs were removed again: see [recall by construction](recall-by-construction.md).

## The problem

Text prompts at 768 dimensions once had a recall of 0.936. [A wider deviation](vector-stopping-rule.md) for far queries took them to
0.976, at five times the cells. Its constants came from that one table, so we tried others: the sandbox's frames and prompts at
other seeds, in a throwaway copy of the `vector_recall` example. Of twelve tables of 1M rows at 768 or 1,024 dimensions, two
broke the promise, with 0.912 and 0.744.

In the first, 191 of 234 missed rows lay in one cell, 4 to 8 deviations beyond what its header made likely. The sandbox draws its
directions from a pool of a million. In about half of these tables some frames' motion happens to be the very direction that all
prompts share. Those few rows are then among the best for most prompts.

That is an accident of the generator, but real models have such *hubs* too, so the generator stays as it is. With the coincidence
removed, every table gave 0.983 or more without any widening. So the earlier fix had treated a symptom.

## Options

No header can point to a hub, since the index is built before the prompts' direction is known. Only a scan finds one.

Recall and cells, for 200 prompts from a fresh start:

| Option | Seed 22 | Seed 36 | Seed 37 | Seed 35, no hub |
|---|---|---|---|---|
| No widening | 0.853 / 52 | 0.948 / 45 | 0.642 / 42 | 0.992 / 44 |
| 1.12 times the headers' deviation, for 512 cells | 0.912 / 337 | 0.963 / 226 | 0.744 / 110 | 0.992 / 220 |
| 1.3 times, for 2,048 cells | 0.975 / 1,377 | 0.983 / 894 | 0.852 / 282 | 0.993 / 855 |
| Remember hubs, no widening | 0.920 / 57 | 0.950 / 54 | 0.988 / 18 | 0.992 / 48 |
| Remember hubs, 1.12 times | 0.990 / 331 | 0.993 / 237 | 0.992 / 52 | 0.992 / 212 |

A wide search meets a hub now and then, and once is enough if the node remembers it. So a node keeps the 32 cells that last held an
unlikely winner, and starts every far search with them. Its first 64 far searches are wide, and then one in eight. Exact searches,
which include the sampled check of recall, teach it too.

The price is that a far query's approximate hits depend on the queries before it. A hub is also lost when its segment is merged,
until a search meets it again.

## The check

The constants were fixed before these runs: ten new seeds of the sandbox's frames, at 1M rows of 768 and 1,024 dimensions, under
cosine, l2 and dot, in segments of 5,000 and 500,000 rows. Three had a hub. Each had 400 queries of each kind, from a fresh start.

| Queries | Least recall | Cells |
|---|---|---|
| The sandbox's prompts | 0.988 | 81 to 179 |
| The example's `prompt`: a held-out row across a constant gap | 0.993 | 92 to 235 |
| The example's `far`: mostly noise | 0.991 | 461 to 581 |

Seeds 22 and 37 now give 0.991 and 0.995. The table that started it all, 3M rows of 768 dimensions, gives 0.981 with 91 cells.
