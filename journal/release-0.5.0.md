# The runs before release 0.5.0

This is the record of the older checks, the upgrades and the installs. [The independent check of every promise](checking-0.5.0.md) has an entry of its own.
A model that wrote none of the service, but for one flag for tests, made these runs, on a 32-core EPYC that other builds and tests shared.

## What was run

| Check | How |
|---|---|
| The long history, the audit, the schedules | By the commands in [Testing](../docs/testing.md#long-runs) |
| Stored formats | `pytest tests/formats`, and `side_by_side.py` with a binary of 8ee7dcd |
| Upgrade under load | `bench/outages.py OLD --sandbox NEW --event release --nodes 3 --rows 500000 --dimensions 64 --max-segment-rows 50000 --ingest 2000 --rate 24 --check 1000 --node-threads 2 --indexer-threads 2`. One client asks for the head and one for a kept snapshot, while a writer appends, relabels, compacts and expires |
| Earlier releases | Binaries of 0ae1fbb, 4ed8aed, b1747a4 and 8ee7dcd each index a table through both kinds of deletes, a kept tag, an alter and a compaction. The new binary takes over in the same catalog, directly and by way of 0.4.0. The head, the tag and every older snapshot are compared with a scan. The old `lakepin search` then asks the new nodes |
| The old client | `pytest --runxfail tests/client` in a checkout of 8ee7dcd, with the new binary as `TEST_BINARY` |
| Installs | The archive and the wheel of `scripts/release`, and `cargo install --git` with `pip install git+file://…`, each into an empty folder and a new environment. The guide's steps then run on 100,000 rows that PyIceberg writes, appends to and deletes from. 300 typical queries are compared with exact search |

The earlier releases were built because the checked-in archives of formats 2 to 4 were written some commits before their releases.

## The rehearsal

These ran on bfd5146d, or on 4ecffb4e, which differs only in its version number.

| Check | Load average | Result |
|---|---|---|
| Stored formats, by mistake with a build from before [W122](bugs/W122-two-tags-of-0.4.0-share-a-mark.md) was fixed | 50 to 70 | **Failed** W122's two cases, and passed the other 94 |
| Stored formats | 60 to 140 | All 96 passed |
| The first 200 schedules | 60 | Passed. The worst p99 after recovery was 396 ms, of 400 |
| The audit | 60 to 120 | No violation in 33,960 requests, but 21,787 were refused as `overloaded` |
| The long history | 70 to 160 | **Failed:** 1,178 of 59,966 queries were refused in good health, where 1% may be. No other promise was broken in 1,250,258 queries and 520 faults |
| Upgrade under load | 70 to 160 | None of 3,049 queries failed, and none of the 2,680 checked answers was wrong |
| Earlier releases | 70 to 100 | **Failed** for 4ed8aed, whose own node overflowed its stack, since it had been built without optimisation |
| The same, with a larger stack for that binary | 115 | All seven ways passed |
| The old client, without `--runxfail` | 90 to 160 | 170 passed. Three were reported as **failed** because they passed too: they expect B73, B74 and W80, which are fixed |
| Installs | 90 to 400 | Both passed |

Of the history's refusals, 953 were `overloaded`, nearly all within 15 s in which no query node had a fault. The machine had three times as much work as cores.
The other 225 came from one node that had just started, and was cut off for half a second before it had opened the table. Its request to the catalog hung until the limit of 10 s.

## The release's candidate

These ran on d35e2dc7. The schedules began at 08de9b81, which has the same policies and simulation.

| Check | Load average | Result |
|---|---|---|
| Upgrade under load | 100 to 390 | None of 3,049 queries failed, and none of the 2,679 checked answers was wrong |
| Stored formats | 100 to 470 | All 102 passed, with the four new archives of format 5 |
| Earlier releases | 180 to 430 | All seven ways passed. The command line of 0.4.0 also repeated its exports of the tag on the new nodes |
| The old client | 100 to 180 | All 173 passed |
| The audit | 390 to 500 | No violation in 34,078 requests, but 22,718 were refused as `overloaded` |
| The 10,000 schedules | 85 to 500 | **Failed:** seeds 4461, 8169 and 9052 miss a bound, which is [H74](bugs/H74-three-schedules-miss-their-bounds.md). In 0.4.0, one did |
| The long history | 100 to 600, on eight cores of its own | **Failed.** No answer was wrong in 1,255,615 queries and 520 faults, and none was refused in good health. But one node panicked as it stopped (B102), and 16 batches ended early, which has not been traced |
| Install from packages, and `cargo run --release -- demo` in a clean clone | 100 to 600 | Their builds did not finish |
| All tests, twice | 60 to 230 | **Two failed** each time: B103 in both, the large table's short history for too many refusals in the first, and B104 in the second |
| Install from git | 100 | **Failed** to compile, because its build folder still had the rehearsal's crates, which Cargo took for current |
| The same without those crates | 110 to 360 | Passed. That binary's `demo` also answered the README's query |
| `scripts/test` in a clean clone, on 22 cores | 400 to 600 | It was stopped at a fifth of the tests. Six had **failed**, and their names were lost |

Between the rehearsal and the candidate, 14 cases of `side_by_side.py` **failed**, because a `reading` had gained a note of its ref. They now expect exactly that note.
The installs reused the rehearsal's builds of outside libraries.

## What has changed in these checks since 8ee7dcd

| Where | Difference | Easier? |
|---|---|---|
| The history and the audit | DuckDB gets no asynchronous threads, the lease lies under `work/5`, and a helper has moved | No |
| The history's bound on freshness | It is the smaller of the request's `max_staleness_ms` and the answer's `staleness_ms`, each 60 s if absent. No client of the history sends the former | No |
| The generated table and the reference mix | Only names | No |
| The schedules, their load, and the judge's bounds | None | No |
| The simulated nodes | They follow the new policies: copies come from peers, cold reads are rationed, and routers note stalls. The same seed therefore draws other bursts | [Checked before](fault-testing.md#the-tests-that-changed-after-release-040) |
| A simulated node's cap on the bytes that its queries are reading | It held only on a store of limited speed, which the 10,000 schedules do not have | It was milder than a real node. In the candidate it always holds |

## Ten million rows, beside 0.4.0 and 0.1.0

Each pair of builds was made by `cargo install`, and took turns on a 32-core EPYC that ran nothing else. It had AVX2 but no AVX-512. The two pairs ran on different machines of that kind.

```sh
bench/sizes.py BINARY --rows 10000000 --max-segment-rows 2000000 --cores 6-31 --rate 100 --settle 6 --warm-up 8 --seconds 12 --check 10 --kind typical-values prompt key
```

| CPU ms a query, in each run | The mix | Typical | Prompt | Key |
|---|---|---|---|---|
| 8ee7dcd | 16.5, 15.5, 16.2 | 16.6, 15.5, 17.4 | 72.7, 66.4, 71.5 | 2.0, 1.8, 2.0 |
| 4ecffb4e | 8.3, 10.4, 8.8 | 9.8, 12.9, 9.0 | 20.2, 25.7, 19.5 | 1.7, 2.1, 1.7 |
| 4ecffb4e without its code for AVX-512 | 10.0, 11.8, 9.0 | 8.9, 13.6, 8.3 | 21.6, 28.2, 21.6 | 1.8, 2.3, 1.8 |
| 0ae1fbb | 6.7, 7.4, 7.6 | 6.1, 6.0, 7.4 | 17.9, 18.4, 21.2 | 1.7, 1.9, 2.4 |
| ef44f0ef | 7.4, 7.6, 7.2 | 7.4, 7.8, 9.2 | 16.3, 17.2, 18.0 | 1.2, 1.2, 1.7 |

In the second run of 4ecffb4e, the virtual cores waited 794 s for their host, against 15 and 94 s in the others.
The build without AVX-512 was meant to show what AVX2 costs. On this processor both builds take that path, so their difference shows only the noise, and the gain from AVX-512 is not measured.

The first release is as fast as this one at this size, and indexes 83,000 to 101,000 rows a CPU second against 56,000 to 58,000. But its recall is 0.75 to 0.77 for prompts that seek a rare event, and 0.88 for examples of one.
ef44f0ef has 0.998 and 1.000, on 310 answers from each of three new indexes. That sample was taken because one index of 4ecffb4e had given 0.944 for some kind, on about nine answers. Which kind was not recorded.

| `bench/cold.py`, in each run | Queries | Median, ms | p99, ms | Most waves | Reads |
|---|---|---|---|---|---|
| 8ee7dcd, with `--seconds 25` | 139 | 763, 748, 758 | 1,184, 1,315, 1,130 | 9 | 3,000 |
| 4ecffb4e | 641 | 248, 287, 245 | 403, 600, 390 | 3 | 2,020 |

The slowest kinds were the typical query with an example, at 441, 679 and 469 ms, and BM25. They are the two that take three waves.

## Forty million rows, and Lance

Commit d35e2dc7 and 8ee7dcd took turns on a machine of the same kind, with the commands in [the manual](figures-of-0.5.0.md#forty-million-rows). The 4M rows had the defaults of `bench/sizes.py`, with `--rate 100 --warm-up 5 --seconds 5`.

| CPU ms a query, in each run | The mix | Typical | Prompt | Key |
|---|---|---|---|---|
| 8ee7dcd | 24.6, 25.4, 24.4 | 21.0, 21.9, 22.1 | 180, 188, 184 | 1.70, 1.68, 1.53 |
| d35e2dc7 | 10.7, 8.8, 9.4 | 8.8, 9.6, 9.3 | 27.4, 28.9, 28.8 | 1.24, 1.46, 1.17 |
| d35e2dc7 at 4M rows | 5.9, 5.8 | 6.0, 6.0 | 10.5, 12.0 | |

| Run | lakepin's peak, q/s (CPU ms) | That rate again | Lance's peak (CPU ms) | Ratio of the peaks, and of the CPU times |
|---|---|---|---|---|
| 1 | 1,941 (3.87) | None failed | 23 (54.7) | 84 and 14 |
| 2 | 2,004 (3.86) | 153 of 8,036 were refused | 34 (85.5) | 59 and 22 |
| 3 | 2,143 (3.54) | None failed | 92 (65.6) | 23 and 19 |

The first two ratios are over the target of 40, but they do not count. Lance's p99 lay just over 400 ms at rates that left most of its cores idle, so the search for its peak ended early.
Nor does the ratio of 4.0 for indexing count. Lance built its index while the larger table was written and indexed, and took half as much CPU time again as [before](versus-lance.md#with-the-marks).
