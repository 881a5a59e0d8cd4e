# What the fixes of 0.4.0 cost

Each entry in [bugs/](bugs) records what its own fix costs in speed, availability, format and protocol. This entry has the sum for the reference mix.

## Four million rows, at `1061269`

```sh
bench/reference.py target/release/lakepin --rows 4000000 --data table --cores 24-31 --warm-up 12 --seconds 10 --check 30
```

The runs alternate with 0.3.0, three each, on an AMD EPYC machine that ran nothing else. No query failed, and no checked answer was wrong.

| | 0.3.0 | `1061269` |
|---|---|---|
| CPU ms a query | 4.90, 5.25, 5.51 | 5.37, 5.66, 5.90 |
| p99, ms | 134, 136, 135 | 137, 139, 139 |
| p99 of prompts, ms | 147, 148, 146 | 155, 159, 161 |
| Recall@10 of all kinds together | 0.998 | 0.998 |
| Peak memory of the largest node, MB | 397, 386, 369 | 316, 333, 309 |
| Rows indexed a CPU second | 90,771, 86,973, 97,161 | 82,114, 86,397, 74,328 |

In each pair a query takes 7 to 10% more CPU, and indexing 1 to 31% more. Neither was traced to a fix. At `fed0d42`, before the later half of the fixes, the same command showed no difference in a query's CPU time.

## The same, at `74b1bdc`

No query failed, and no checked answer was wrong. The rate of indexing was not noted.

| | 0.3.0 | `74b1bdc` |
|---|---|---|
| CPU ms a query | 5.24, 4.81, 5.40 | 6.03, 5.61, 5.54 |
| p99, ms | 135, 134, 137 | 142, 141, 140 |
| p99 of prompts, ms | 150, 146, 148 | 167, 157, 159 |
| Recall@10 of all kinds together | 0.998 | 0.998 |
| Peak memory of the largest node, MB | 392, 384, 407 | 372, 351, 406 |

In each pair a query takes 3 to 17% more CPU, and the p99 is 3 to 7 ms longer.

## The same, at `b229f3b`

This has the fixes of [W73](bugs/W73-the-directory-raised-the-bar-for-weak-hits.md), [W74](bugs/W74-a-filter-turned-off-the-closer-look.md) and W67, after which most typical queries take the closer look.
No checked answer was wrong. The rate of indexing was not noted.

| | 0.3.0 | `b229f3b` |
|---|---|---|
| CPU ms a query | 4.72, 5.20, 5.17 | 9.21, 12.97, 12.06 |
| Failed, of 7,932 | 0, 0, 0 | 24, 1,964, 1,446 |
| p99, ms | 134, 135, 136 | 1,073, and none in the two runs in which over 1% failed |
| Recall@10 of all kinds together | 0.997, 0.998, 0.998 | 0.998, 0.997, 0.998 |
| Peak memory of the largest node, MB | 395, 385, 359 | 592, 720, 530 |

In each pair a query takes 2.0 to 2.5 times the CPU. At 800 queries a second that is more than the 8 cores have, so the nodes refuse queries as `overloaded`.
On this table the look adds almost no recall. On the tables of W73 and W74 it lifts recall from 0.72 and 0.86 to 0.998 or more, and no rule is known that tells the two kinds of table apart. So the fixes stay.

## What this does not show

- The table has no small commits and no interleaved streams, on which the fixes of W1 and W2 scan more cells.
- The closer look costs time in proportion to the rows that match, and W19's fix lets that grow beyond about 100M rows. No table of that size was timed.
- The metric is cosine, so W50's wider margin under dot is not in it.
