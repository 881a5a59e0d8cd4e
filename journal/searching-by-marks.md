# Searching by marks

Release 0.4.0 kept its recall by a guess. If a query's hits seemed weak, it took the closer look, a pass over all matching stretches. Three fixes of that guess sent most of the mix through the table, and it still failed on a hundred cameras ([W67](bugs/W67-far-rows-make-weak-hits-strong.md)).
Now every search probes the directory's [marks](../docs/cell-directory.md#marks), and nothing asks whether hits are weak.

Figures come from `corpus` unless they say otherwise, on a machine whose load was 40 to 200. So counts are given where they can be. Seeds 1 to 5 were used for tuning.

## The prototype

It counted work on ideal cells under cosine, and kept 0.95 on 17 tables of up to 32M rows and two of a billion. Its probes grew as rows^0.4. These are the prototype's recalls, with lists cut as for a billion rows.

| Change, alone | `scenes`, new | `rare-prompt` | `lasting` | `conveyor` |
|---|---|---|---|---|
| None | 0.980 | 0.999 | 0.990 | 0.997 |
| Centroids alone | 0.289 | 0.224 | 0.845 | 0.354 |
| Marks of the stretches' means. Up to all queries took the look | 0.637 | 0.999 | 1.000 | 0.986 |
| No offsets | 0.980 | 0.999 | 0.845 | 0.997 |
| No following or deepening | 0.821 | 0.871 | 0.976 | 0.997 |
| A quarter of the marks | 0.978 | 0.999 | 0.976 | 0.980 |

Its rival was a faster pass, which another prototype timed at 8.5 ms for the typical query at a billion rows, but a second for a prompt. That was not built.

## Where the product differs

| The prototype | The product | Why |
|---|---|---|
| Probed after the first scan | Probes beside it | An ordinary query takes no further round |
| Followed the true residuals of eight marks | Follows a sum of signs | True residuals would be a wave of reads. A blunter direction is paid for with more lists |
| Read at most 16 times as deep | Goes as deep as it takes, or looks if that is quicker | No cap may lower recall as the table grows |
| Skipped short residuals | Skips none | The probe runs before the cut is known |
| Read 32 × marks^0.4 of a tier | Reads half of that | At 4M rows, six hard tables kept 0.992 with a fifth of it |
| Had 0.914 for a difference of rows as if at 30B | Gives a remote query a fixed chance to find its own residual | At 768 dimensions, a difference had 0.807 when the bulk was probed only for the greatest product |

## What the stopping rule needed

With the pass gone, the estimate for the unscanned cells alone decided. The first version took 13.0 to 15.1 CPU ms for the mix at 40M rows on four quiet nodes, where 0.4.0 took 23.1 to 27.0. It erred both ways.

**It ran away.** A slope that was fitted to 330 cells with nearly equal keys was noise. About one prompt in ten then listed and scanned 15,000 to 25,000 of 160,000 cells, and found nothing. The table gives the cells that a prompt scanned, and its recall.

| Rule | 16M rows of 256 dimensions | 30M of 64 |
|---|---|---|
| The first | 2,413 / 0.970 | 8,009 / 0.998 |
| All three changes below | 772 / 0.939 | 1,460 / 0.997 |
| Without doubting a flat slope | 876 / 0.942 | 2,698 / 0.998 |
| Without scanning more before a long list | 772 / 0.939 | 1,606 / 0.997 |
| Without moving the cut until the scanned cells promise what they held | 1,343 / 0.964 | 4,650 / 1.000 |

**Remote queries share their misses.** I took the 0.939 for a bad estimate. But two cells made up nearly all that 300 prompts missed, since all prompts lie across one gap. A kind's recall is then almost a single draw, and an expected loss of 4% is far too much.
A twentieth of 2% gave 0.987 for 2,955 cells, and a fifth 0.972 for 1,807. They now get 0.45%. Two other shared errors showed once the look was gone.

| Error | Before | After |
|---|---|---|
| An entry's first layer had no margin. Random directions at 256 dimensions | 0.982 | 0.998 |
| A row's signs had the narrow margin outside the look. Real frames under L2, on nodes | 0.933 | 0.995 |

**Rows that spread along few axes have longer tails than a bell curve.** Under L2 with varied lengths, the mean of 20 rows had 0.933 to 0.940.

| Option | That recall | Cells of the typical query, 8M rows | Of a prompt |
|---|---|---|---|
| None | 0.933 | 362 | 1,886 |
| Half the allowed loss | 0.945 | 406 | 2,387 |
| Extrapolating the fitted tail | 0.948 | 386 | 2,505 |
| A longer tail for all queries | 0.997 | 764 | 13,086 |

So only some queries get the longer tail. The gaps' deviation, in radii over the root of the dimensions, has a median of 0.8 to 1.2 on Gaussian tables, 1.7 on real frames, and 2.1 to 2.7 on the tables that failed.
The tail grows with that from 1.3 on. On another seed, those tables' worst kind then had 0.967.

## What was tried and left out

| Idea | Result |
|---|---|
| Moving wide cells forward by a fitted lean | No gain on 16 tables, and 0.928 in place of 0.950 where it was meant to help |
| Leaving cells with an echo out of the fit | No change on the reference table. It was not tried on `conveyor`, whose queries scan half of the cells at 4M rows |
| Shorter lists, or a first scan of 128 cells | Further rounds cost as much as was saved |
| A looser guess at the last hit | On nodes at 16M rows, a prompt took 33.0 ms, against 25.8 with the plain guess and 34.0 with none. So every table now gets the plain guess, and not only those from 200M rows |
| Scanning all entries for a query without a near group | Deleted. Recall stayed the same, and `rare-like` scans a quarter fewer entries |

These stayed, since recall fell without them.

| Heuristic | Without it |
|---|---|
| Deeper probes, or the look, where residuals recur | 0.892 for new rows of `labels` at 4M |
| Sampled cells from all over the ranking | 0.945 in place of 0.975 under L2 with varied lengths |
| Going on while late cells hold winners | 0.970 in place of 0.995 on `clutter` |

## On seeds that were not used for tuning

| Run | Lowest recall of a kind |
|---|---|
| 65 cases of the corpus at 500,000 rows, with 30 queries a kind. `switch`, `gauge`, `noise`, some variants and the kind "one a model" were left out | 0.950, for random directions at 768 dimensions. Those had 0.996 in 100 queries on another seed. Next came 0.960 |
| A hundred cameras at 10M rows, in two stripes | 0.997 |
| The reference table at 16M rows, in three stripes. No query took the closer look | 0.988. Differences of rows had 0.992 |
| At 5M rows, that table under dot with deletes, and `scenes` under L2 | 0.997 |
| `bench/recall.py` on nodes, at 500,000 rows with 20 queries a kind. It was stopped in its 18th case | 0.965 |

The untuned version was also timed on quiet nodes at 64 dimensions, once. From 10M to 100M rows, the mix went from 23.9 to 56.4 CPU ms, the typical queries grew 2.05 and 2.40 times, and a prompt went from 71 to 211.
With 0.4.0 the mix went from 21.8 to 93.6, and a prompt from 73 to 938. About half of a typical query's time lay outside its stages.

## On a quiet machine

At 40M rows the first search by marks (bb193d87) took 13.0, 13.4 and 15.1 CPU ms for the mix, against 23.1, 27.0 and 25.0 for 0.4.0. Its lowest kind had a recall of 0.981, of 287 checked answers in all.
With the fitted rule and the cheaper calls and scans together (4cd2a38a), it took 9.7 and 10.7, against 24.8, 24.3 and 24.4. A third run, the only one that checked answers, was cut off by the 270 s that it was given.
The slack of a scan's bar was removed after those runs, since it lost rows under `dot`. That adds rounds, and has not been timed at this size.

## What it costs small tables

At 150,000 rows, a probe reads much of all marks, and the look was cheap. These are the limits on records in `crates/corpus/tests/small.rs`, each about a tenth above its count.

| Case | Always looking | With marks |
|---|---|---|
| The reference mix | 72,000 | 36,000 |
| `scenes` | 172,000 | 100,000 |
| Events under dot | 14,000 | 39,000 |
| Shuffled `scenes` | 116,000 | 174,000 |
| Small commits | 41,000 | 46,000 |
| Prompts on blended real frames | 120,000 | 155,000 |

`vector-own` took 3.2 rounds in the run with three stripes, and 2.05 before tuning in one with a single stripe. [Another entry](cost-of-the-vector-stages.md) has the cause.

## What stays linear

- Remote queries without clear hits take the closer look where residuals recur. Before tuning, on a hundred cameras at 10M rows, 65 to 97% of the differences of rows did, and up to 28% of ten other kinds. Over all kinds, half of which are remote, it is now 43%.
- Near the centre of a table with varied lengths, a search [takes the look](bugs/W94-a-prompt-near-the-mean.md).
- Rows without near-duplicates are mostly scanned whole.
- At 64 dimensions, groups tell little. A new row scans half of the entries at 30M rows.
