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

## What this does not show

- The table has no small commits and no interleaved streams, on which the fixes of W1 and W2 scan more cells.
- W19's closer look costs more only beyond about 100M rows. No table of that size was timed.
- The metric is cosine, so W50's wider margin under dot is not in it.
