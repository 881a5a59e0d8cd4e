# Linking for code that runs once

## The problem

At 100 queries a second on four nodes, one row by its key takes about 2 CPU ms, and no part of it is slow by design. Parsing `frame_id = 81723` takes 100 µs of them.
A node wakes, runs each function once and sleeps, so it waits for instructions, addresses and branches that the processor has forgotten. A key's profile has samples in 2,400 functions,
which lie on 2,600 pages of a program of 70 MB. [A profiled build](call-cost.md#cold-code) mends that, but `cargo install` cannot make one. So which part of its gain needs no profile?

## How it was measured

Four clusters of four nodes ran side by side on 1M rows, at 50 or 60 queries a second, three times for 5 or 6 s. The machine was a virtual AMD EPYC under a load average of 230 to 350, without hardware counters.
Two clusters of one binary differed by up to 8%. Figures are the CPU time as a share of the first binary's.

## Options

| Option | The mix | A key | Verdict |
|---|---|---|---|
| Direct calls, patched into a build without link-time optimisation | 0.92 | 0.85 | |
| The same in release 0.4.0, which has it. Two clusters of each | 0.92 | 0.94 | **Chosen** |
| The 4,400 functions that had samples, side by side in the program | 0.94 | 0.79 | Their names hold hashes that change with every version |
| Both | 0.86 | 0.76 | |
| The same order by names without their hashes | Not timed | | A key's functions then lie on 1,640 pages, against 750 with hashes and 2,600 with no order. Linking takes a minute, or 6 s for 2,070 pages. That is not worth a generated list of 250 KB |
| The program's file in huge pages, which all nodes share (`MADV_COLLAPSE`) | 0.89, in a run whose first binary was disturbed | 0.99 | No clear gain. The host probably maps small pages, and then the processor caches small ones |
| A private copy of it in huge pages | 0.99 | 1.06 | As before |
| Fat link-time optimisation | Not timed | | It would also make calls direct, but compiles the whole program on one core |

**Direct calls.** Of the 1.2M calls in release 0.4.0, 650,000 load their target from the table of addresses. rustc does that for every function of another codegen unit when it asks for full RELRO,
and marks the call so that the linker may not shorten it. Thin link-time optimisation does not change that. A cold call of this kind waits for the table and is then mispredicted, where a direct one is known once it is decoded.

`-C relro-level=partial` makes them direct, and the linker's `-z now` then gives the same protection as before. `-C relocation-model=static` would do too, but gives up address randomisation.
Stable Cargo has no flags for one profile. So they lie in `crates/lakepin/.cargo`, where `cargo install --path` finds them and the tests' builds do not.

## Against 0.4.0

Both were release builds, and ran side by side under a load average of about 300. The new one also has [smaller pieces](narrow-pieces.md) and the marks. **The targets, a quarter for the mix and half for a key, are missed.**

| CPU ms a query | 0.4.0 | With direct calls |
|---|---|---|
| The mix at 6M rows of 256 dimensions, 100 q/s | 12.2, 10.4 and 11.2 | 7.7, 7.9 and 7.9 |
| A key there | 2.07, 1.88 and 1.89 | 1.73, 1.63 and 1.61 |
| The mix at 10M rows of 64 dimensions, 60 q/s | 27.7, 29.8 and 32.1 | 13.7, 14.7 and 15.6 |

`bench/sizes.py` puts the mix's limit at 0.37 ms for the first table, and a key's at 0.03. Each stage takes 12 to 35 times its limit, whatever it does, which points to cold caches and a busy machine more than to any one algorithm.
At 800 queries a second the mix took 8.4 and 6.4 ms, against 9.4 and 8.5 at 100, and a key 1.5 and 1.1 against 1.8. A quarter of 0.4.0 would be 2.8 ms there, and the work outside the vector stages alone takes over 4.

## What is left

These are shares of whole call stacks, at 6M rows of 256 dimensions. The mix took 8.4 ms and a key 2.2.

| Work | The mix | A key |
|---|---|---|
| The vector stages on the holders, and the coordinator's rule | 40%, of which 7% reads the second layer | |
| A key's search, on its holder and its coordinator | | 8% |
| Fetching rows: 4.3 reads of the store, their pages, and Arrow | 16% | 9% |
| Calls: coding, TLS and TCP | About 15% | About 17% |
| Sleeping and waking | 7% | 15% |
| HTTP, planning, admission and the answer's JSON | 10% | 31% |
| Following the catalog, gossip and timers | About 3% | About 10% |

A query of the mix makes 300 system calls, of which 196 read cached blocks and 40 read the thread's clock. Only 3.5 wake another thread. A key makes 37.

Nothing outside the vector stages has a large part to remove. These were weighed by their shares and not built:

- A key's holder could send its row with its address. That saves one of two calls, or about 12% of a key, and nothing of a vector query.
- The timers of the lag and of silence wake a node 80 times a second, which is about 7% of a key at this rate. Waking both at once would rouse a second thread instead.
- A mapping of the cache file could save about 3% of the mix, and [a failing disk would end the process](cpu-a-query.md#what-did-not-help).
