# Which work of a search grows with the table

The aim is that ten times the rows at most double a query's CPU time, and at most quadruple a prompt's. The vector stages alone still miss the first half: they grow 2.9 times for the mix, 3.1 for a typical query and 3.9 for a prompt.
[Whole nodes](figures-of-0.5.0.md#ten-times-the-rows) grow as much, although I had expected their fixed costs to hide half of it. Why was not traced. Their context switches double, which points to scans that no longer count as short.

Figures are from `corpus reference:64 --segment-rows 2000000 --nodes 4 --queries 60`, with `--rows 10000000` and with `--rows 100000000 --shards 2`. `--keep` saves building the table again.
Times are of single runs on an AMD EPYC at a load of about 80, so trust the counts.

## The exponents

A field gives the count at 10M and at 100M rows, and the exponent.

| The mix | Before | After |
|---|---|---|
| Marks | 50,000 and 202,000: 0.61 | The same |
| Entries | 26,400 and 146,000: 0.74 | 23,300 and 107,000: 0.66 |
| Listed cells | 3,250 and 11,800: 0.56 | 2,520 and 6,530: 0.41 |
| Named cells | 1,560 and 5,700: 0.56 | 1,220 and 3,410: 0.45 |
| Blocks of the second layer | 918 and 2,210: 0.38 | 665 and 1,370: 0.31 |
| Visits to segments | 8 and 83: 1.0 | 7 and 67: 1.0 |
| Rounds | 2.70 and 3.01 | 2.57 and 2.62 |
| CPU ms | 2.7 and 11.4 | 2.3 and 6.7 |
| Recall | 0.998 and 0.996 | 0.998 and 0.993. The lowest kind has 0.980 |

| At 100M rows | Before | After |
|---|---|---|
| A typical query: named cells, rounds, CPU ms | 6,470, 3.29, 9.6 | 4,040, 2.73, 5.6 |
| A prompt: cells, blocks, CPU ms | 26,800, 23,300, 71 | 11,600, 8,700, 32 |

## What each change gains

| Change | Why | Gain at 100M rows |
|---|---|---|
| An ordinary cell that fits its region is not wide | Groups get tighter as the table grows, so ever more ordinary cells counted as wide, and every query tests those. 17 surrounded a query at 10M rows, and 1,600 at 100M | About 5 do. A new frame scans 3,000 cells in place of 4,450. This is in "before" already |
| Under cosine, a far query's arm loses its part along the centroid | All rows have one length, so that part of a residual is known without its signs. Their error grows with the arm | A prompt scans 15,500 cells, and reads 9,900 blocks on 25 holders. At 10M rows of 256 dimensions, its blocks fall from 2,540 to 1,170 |
| A fit to many gaps has the signs' known noise taken out | The estimate of the missed hits was several times too high. The list's head alone held 0.987 of a typical query's hits, yet most went on to scan as much again | A typical query names 4,670 cells in place of 6,320 |
| Such a fit may also promise fewer hits beyond those that it held | The same | 4,040 |
| Only an odd query scans all outliers, if there are marks | They are 8% of all entries | A new frame scores 202,000 entries in place of 281,000 |

The two changes of the fit apply only where the marks show that residuals do not recur. They cost some recall: the largest fall that was seen is from 0.993 to 0.975, for one kind of `common-mean:l2:commits`.
Sharper floors made a second wrong bar likelier, so that bar now allows for more luck. A remote query's doubt in the directory went from 3 to 2, which saves a third of its scattered reads at a billion rows and lists the same hits.

| Tried | Result |
|---|---|
| Allowing four times the loss | As few cells, but it would miss the promise wherever the estimate is right |
| A shorter head and list | More rounds and no fewer cells, while the estimate was too high |
| A bar that leads by 1 or 0.3 deviations, on 25 holders | 5% fewer calls for 20 to 45% more blocks, and the reverse |

## Later cells

These changes came later, and are of the mix at 100M rows.

| Change, alone | Gain | Recall | Verdict |
|---|---|---|---|
| Where rows differ by mere chance, cells beyond the best 256 get the signs' narrow margin | Blocks from 1,359 to 993, and a prompt's from 8,678 to 5,271. At 10M rows of 256 dimensions, a prompt's fall from 1,266 to 838 | The same for every kind | Kept |
| After a fit to many cells, a further scan aims at 0.55 of the allowed loss, and not 0.3 | 2% fewer cells, and 6% with 17 stripes | Within 0.002 | Kept |
| A long head of whole cells is scanned in two parts | A fifth fewer cells, and 45% fewer for a prompt | Prompts at 256 dimensions lost up to 0.009, and took more calls | Taken back by the commit "Scan the whole head at once again" |
| Allowing a loss of 5% in place of 3%, with 17 stripes | A fifth fewer cells | Anti-correlated filters from 0.997 to 0.990 | No: they have 0.965 at a billion rows |
| A shorter head or list there | More rounds, and no fewer cells | | No |

Prompts have little to spare on some tables. Of 40 seeds of the reference table at 3M rows, 39 gave them 0.978 or more, and seed 81 gave 0.961 in 300 queries. Seed 43 gave 0.968 at 6M rows.
Reading all marks brought those two to 0.972 and 0.998. The likely cause is a short motion that happens to have the direction which all prompts share. A still worse seed probably exists.

## What still grows in proportion

- A typical query visits nearly every segment, and so calls every node. Larger segments are the only remedy so far.
- A remote query's probe reads about 8% of the marks. A shard's keys have at most 18 bits however large the table is, so lists across a whole stripe would be the next step.
- Each stripe ranks all its groups, and intersects its sets twice. Of a typical query's 4.5 ms in `directory_cost` at a billion rows, those are about an eighth and a tenth.

## Many shards

A billion rows have 48 shards, and ten billion of 64 dimensions about 224. Smaller shards have shorter keys, so a probe has no more than the chance that it asks for.
On `scenes` at 5M rows, new rows had a recall of 1.000 with one shard, 0.987 with 48 and 0.958 with 224. Where residuals recur, the seeds now get a chance of 0.65 in place of 0.5. That gives 0.999 and 0.983, for a sixth more marks.

Each shard tests only its own marks for recurrence. `clutter`, whose things show about twelve times, seems to pass for noise with 224 shards, although it kept 0.997 at that size. Scaling the share by the shards was not tried:
the generator's directions repeat at a billion rows, so that might send the whole mix to the closer look.

## Fresh seeds

The whole corpus ran on seeds 201 to 204, with 30 queries a kind, one to twelve shards and all three rankers. They found [W114](bugs/W114-a-mean-near-a-wide-cell.md), [W115](bugs/W115-faint-things-in-wide-stretches.md),
[W117](bugs/W117-signs-of-a-rounded-centroid.md) and [W118](bugs/W118-tight-cells-beyond-a-wrong-guess.md). The opposite of a row had 0.963 on `switch:l2`, and has 1.000 since every remote query gets the signs' wide margin.

With all changes, seed 208 had no kind under 0.95. Its lowest was a prompt for 40 frames of strength 1.2, with one hit an episode, on `events:l2:lengths`. That has 0.960 in 300 queries, and had as much before.
Deeper probes and longer scans hardly move it, and its cause was not traced.

## On running nodes

These are of the build before this entry's changes, on three nodes with small segments. `bench/sizes.py` checked 427 answers for each of the first four, and `bench/recall.py` 30 queries a kind.

| Table | Lowest recall of a kind |
|---|---|
| 1.5M reference rows | 0.991 |
| As 6,667 streams | 0.994 |
| Shuffled | 0.994 |
| 600,000 rows of 768 dimensions | 0.997 |
| 500,000 rows of `cuts` with varied lengths, under `l2` and `dot`, with a top 100 and `distinct_by` | 0.990 |

The streams and the shuffled rows took 40 and 48 CPU ms a query, against 8.7 in order. Their queries made 22 store reads in place of 4, probably because such small segments' index outgrows the reference caches.
