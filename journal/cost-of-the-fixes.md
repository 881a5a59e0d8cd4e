# What the fixes of bfd5146d's bugs cost in CPU time

Commits bfd5146d and 7704d081 took turns three times, on a virtual AMD EPYC with 32 cores and without AVX-512 that ran nothing else. The later one has the fixes of recall, exact sums, S31's check and overflow checks. At 10M rows it also ran without the overflow checks. Each binary built its own index once. No answer was checked.

```sh
bench/sizes.py BINARY --rows N --max-segment-rows 2000000 --cores 6-31 --rate 100 --settle 10 --warm-up 8 --seconds 12 --check 0 --kind typical-values prompt
```

| CPU ms a query, in each run | The mix | Typical | Prompt | Rows indexed a CPU second |
|---|---|---|---|---|
| 10M, bfd5146d | 6.25, 7.68, 15.62 | 6.44, 7.62, 17.32 | 16.4, 18.2, 40.5 | 51,402 |
| 10M, 7704d081 | 7.66, 7.98, 8.44 | 7.27, 7.99, 8.87 | 16.1, 18.0, 18.8 | 53,190 |
| 10M, without overflow checks | 7.25, 7.61, 9.16 | 6.67, 7.84, 15.09 | 15.5, 15.1, 30.8 | 53,804 |
| 40M, bfd5146d | 9.02, 10.59, 48.27 | 8.50, 10.00, 23.16 | 30.0, 32.4, 73.9 | 61,749 |
| 40M, 7704d081 | 12.27, 10.57, 38.82 | 10.90, 10.30, 24.51 | 28.4, 27.2, 60.2 | 54,058 |

In the third turn the machine's CPUs waited 133 to 176 s for their host, against at most 4.4 s before, so that turn compares nothing.
By the means of the first two, the mix costs 12% more at 10M rows and 16% more at 40M. Overflow checks account for 5% at 10M. One binary's runs differ by up to 23%, so these are rough figures. The index has 237 bytes a row in all five cases.

The mix has no sum and runs without an access policy, so the costs of exact sums and of S31's check are not in these figures.

## Again at c1974d9a

Commits bfd5146d and c1974d9a took turns three times at 10M rows, with the same command on the same kind of machine. They shared one table, and each binary built its own index in its first run. No query of the mix failed, and no answer was checked. 40M rows were not measured again.

| In each run | The mix, CPU ms | Typical | Prompt | Seconds that the CPUs waited for their host | Rows indexed a CPU second |
|---|---|---|---|---|---|
| 10M, bfd5146d | 11.21, 8.98, 8.73 | 11.48, 8.97, 9.40 | 26.9, 21.2, 21.7 | 499, 10, 16 | 44,173 |
| 10M, c1974d9a | 9.93, 10.40, 8.96 | 9.77, 10.13, 10.25 | 21.3, 21.8, 22.1 | 355, 17, 4 | 41,041 |

By the medians, the mix costs 11% more, the typical query 8% and a prompt 1%. Each median lies within the range of bfd5146d's runs, so these runs do not establish a difference.
The host disturbed the first turn, which includes the indexing. By the means of the other two, the mix costs 9% more.

That is close to the 12% of 7704d081, so the later fixes show no further cost, though the spread would hide a small one. Commit bfd5146d itself took more than in its undisturbed runs above, so only the ratios compare. Both indexes still have 237 bytes a row.

## Again at a16b7274, with 40M rows

Commits bfd5146d and a16b7274 took turns four times at 40M rows, with the same command on the same kind of machine. They shared one table (`--data`), and each binary built its own index in its first run (`--work`). No query of the mix failed, and no answer was checked.

| In each run | The mix, CPU ms | Typical | Prompt | Seconds that the CPUs waited for their host | Rows indexed a CPU second |
|---|---|---|---|---|---|
| 40M, bfd5146d | 11.84, 11.04, 10.78, 10.55 | 9.67, 10.08, 8.97, 10.10 | 26.3, 27.5, 26.0, 27.6 | 9.7, 1.3, 0.2, 0.1 | 62,619 |
| 40M, a16b7274 | 12.10, 11.23, 11.21, 13.70 | 10.33, 10.40, 9.90, 10.63 | 30.7, 29.8, 28.2, 29.6 | 13.6, 0.1, 0.1, 0.2 | 66,699 |

By the medians, the mix costs 7% more, the typical query 5% and a prompt 10%. The mix's median lies within the range of bfd5146d's runs, and the other two lie above it. Both indexes have 237 bytes a row.
Turn by turn, the mix costs 2, 2, 4 and 30% more. The host's waits do not explain the last. In that run the nodes read 113 KB a query from the store, against 61 to 64 in the five runs before it, and that was not traced.

The 16% above came from two turns and is no surer, so the changelog gives both figures.

**A failed attempt** came first, with commit 76881cdd on another such machine. The table and the indexes left 15 GiB of the disk free, and the nodes' caches take 18. So the last four runs could not write their reports.

| In each run | The mix, CPU ms | Typical, first run | Prompt, first run | Seconds that the CPUs waited for their host | Rows indexed a CPU second |
|---|---|---|---|---|---|
| 40M, bfd5146d | 12.10, 11.95 before it failed, none | 12.43 | 40.0 | 94, 1.7, 0.3 | 54,661 |
| 40M, 76881cdd | 19.87, none, none | 12.71 | 37.7 | 28, 0.1, 0.3 | 55,445 |

The 19.87 ms are 64% more. The host disturbed that turn and the disk was nearly full, but neither was shown to be the cause. So two of the later commits' five runs of the mix stand out, and none of bfd5146d's six.

## Exact sums

Commits bfd5146d and 76881cdd took turns three times, with the later one's script. This followed each run of the failed attempt, once its caches were deleted, and the waits above include it. No run failed, and no answer was checked.

```sh
bench/features.py BINARY --table reviews --rows 2000000 --dimensions 16 --cache-scale 8 --seed 7 --queries 15 --cores 6-31 --only weeks
```

Each query covers a million shuffled rows, by stars and week. Only the mean adds doubles.

| Median CPU ms a query, in each run | The mean of a double | A rate | Facets |
|---|---|---|---|
| bfd5146d | 47.8, 36.1, 40.4 | 37.8, 30.7, 35.1 | 156.8, 130.1, 144.6 |
| 76881cdd | 44.2, 36.6, 38.6 | 29.5, 24.0, 27.8 | 165.4, 150.4, 160.6 |

Exact sums show no cost here, though the spread would hide a small one. They should cost most where a group's rows lie together, since the kept sum of each 64 rows is gone. The script has no such mean of doubles, so that case is not measured.
