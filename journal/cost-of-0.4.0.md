# What the fixes of 0.4.0 cost

Each entry in [bugs/](bugs) records what its own fix costs in speed, availability, format and protocol. This entry has the sum for the reference mix.

## Four million rows, at `fed0d42`

```sh
bench/reference.py target/release/lakepin --rows 4000000 --data table --cores 24-31 --warm-up 12 --seconds 10 --check 30
```

The runs alternate with 0.3.0, three each, on an AMD EPYC machine that ran nothing else. No query failed, and no checked answer was wrong.

| | 0.3.0 | `fed0d42` |
|---|---|---|
| CPU ms a query | 6.06, 5.43, 5.24 | 5.24, 5.49, 5.60 |
| p99, ms | 142, 136, 136 | 138, 138, 138 |
| Lowest recall@10 of any kind | 0.990 | 0.990 |
| CPU seconds of a whole run, indexing included. The first also generates the table | 365, 269, 270 | 343, 269, 276 |

The differences lie within the spread of the runs.

## What this does not show

- The table has no small commits and no interleaved streams, on which the fixes of W1 and W2 scan more cells.
- W19's closer look costs more only beyond about 100M rows. No table of that size was timed.
- Indexing was not timed by itself, and the later fixes of W20 and H10 change it.
