# B92: tests' limits on the work of vector search gave way (open)

**Found by** a model that checked the tests which had changed since release 0.4.0. No bound on recall was loosened.

**How it shows.**

- Among 256-dimensional noisy stills, a query with near hits scanned at most its first 336 cells in 0.4.0. It now scans 1,655 under cosine and 1,633 under dot, where segments rank their own cells. Commit 721f69d5 dropped that assertion. The corpus's later test on stills has another table, and goes through the directory.
- A tree that grew in parts has 1.058 times the squared offsets of one that was trained whole. Its test was written with 1.05.
- The limits of `crates/corpus/tests/small.rs` follow the counts. Commit a2f2f319 raised the reference mix's from 29,000 records and 200 cells to 36,000 and 300, and those of prompts on real frames from 40,000 and 390 to 53,000 and 690. That bought recall, so they were left.

**Cause.** By reading, the first is the price of the closer look at every cell that its radius does not rule out. The cells of stills are wide, so few are ruled out. The second was not traced.

**Tests.** `near_hits_among_noisy_stills_take_only_the_first_scan` and `it_fits_within_a_twentieth`.
