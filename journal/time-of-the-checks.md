# The time of the checks

## The problem

`.ci/run` took 41 minutes on 32 cores. It installed, linted, built and tested one step after another, and pytest had eight workers, each with whole files.
The Python tests' wall times summed to 2.4 times their CPU time, since most wait for leases and the bounds of freshness.

## What changed

No test's timeout, seed or workload changed. The steps were not timed one by one on a quiet machine, so their gains are not known separately.

| Change | Seen |
|---|---|
| The build, the installs and the Python packages run side by side, and then the lint and both kinds of tests | The lint's 100 s and pytest's 363 s hide behind the Rust tests' 467 s |
| 40 workers, longest first. Only tests that share a fixture stay together | pytest takes 363 s |
| The libraries' macros and build scripts are not optimised | A first build took 80 CPU minutes in place of about 95, on a busy machine |
| BLAS gets two threads a worker | Not measured alone |
| Tests that keep cores busy get two thirds of the cores | See below |

With the libraries built and the outside programs installed, the first run on a quiet machine took 9 minutes 45 s. A fresh machine adds their build and the installs, which took 4 to 5 minutes side by side.
The Rust test programs still run one after another, and are now the longest step.

## Two phases, and nextest

The reserved third of the cores and the 40 workers above are gone. With more tests, `.ci/run` had grown to between 18 and 24 minutes on a fresh machine.

A fresh build takes 236 s on 32 cores. Nearly all of its work is done after 140 s. The rest is the chain of `indexer`, `query` and the binary, whose last step alone takes 50 s. The installs take 91 s beside it.

| Change | Expected gain, which was not timed by itself |
|---|---|
| nextest runs the tests of all programs at once, the long programs first | The 467 s of programs in sequence no longer bound the first phase |
| The lint starts with the build, at a low priority and in a folder of its own | It uses the build's idle end, and no longer competes with the tests |
| The nine examples are only linted | Nine fewer links, none on the critical path |
| Tests that judge lateness run [afterwards](cores-of-their-own.md) | A loss. That phase takes about 350 s, where the one history took 150 |

The estimate is 250 s for the build, 400 s for the shared cores and 350 s for the second phase. That is 17 minutes, and misses the aim of 15.
The first phase is bound by the Python tests' waits on 32 workers, and the second by a history that must outlast two holds of 130 s.

These were not done:

- More workers than cores. Forty had failures by races before, and nothing has shown that those are gone.
- Starting the lower crates' tests during the build's idle end. That might gain a minute, but needs two builds that take turns at Cargo's lock.
- Moving the examples out of `segment`. A build of the workspace needs their libraries anyway.
- Installing nextest where it is missing, which means compiling it. `cargo test` runs the same tests there.

nextest gives each test a process, so the four tests of `cells/tests/stopping.rs` each build their fixture, for 46 s of CPU time.

## The quick checks

`scripts/quick` first built every test program, and needed nextest to choose among them. It now builds only the unit tests and the programs that changed. Choosing crates with `--package` would build the libraries again, so a runner skips the other crates' tests.

Each line is one run on 32 cores that other work had loaded three to seven times. It was not timed on a quiet machine.

| Change | Time | CPU time | The tests alone |
|---|---|---|---|
| A rename within `version` | 179 s | 13 minutes | 22 s |
| Three crates, a Rust test program and two Python test files, with an outdated build of the tests | 584 s | 31 minutes | 142 s |

Nearly all of the CPU time goes to the optimised build and to Clippy.

## What failed

- With 25 workers on cores that other work had loaded sevenfold, several tests with deadlines failed, by `overloaded` or a late reply. A third of the cores are therefore kept free of the busy modules. None of those tests failed on the quiet machine, which was not tried without that.
- Each DuckDB oracle started 128 threads. A checker that kept one oracle a snapshot used up the machine's process ids, and other programs could not start. Oracles now have no pool.
- Two of three runs with 40 workers had failures by races. There is now one worker a core, which has not been timed.
