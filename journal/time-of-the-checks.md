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
