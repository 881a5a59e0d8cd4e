# W115: the closer look lost faint things in wide stretches

**Found by** the corpus, with `--seed 202 --ranker cheapest`.

**How it showed.** On `concepts:dot:shuffled`, prompts for a rare concept had a recall of 0.917 in 100 queries.

**Cause.** Shuffled frames lie far apart, so a faint thing makes no jump, and its row shares a stretch with others. The look then ranks its cell like any other. The search judged the unscanned cells by
a bell curve that it fitted to the scanned ones' gaps. But the stretches had already taken the drift out of those gaps, and their tail was made of such things. A query's scanned cells held about one, which no fit sees.

**Fix.** In a closer look, the gaps always get the long tail that other searches get only on evidence.

| Option | Recall | Cells |
|---|---|---|
| None | 0.917 | 2,700 |
| A tenth of the allowed loss | 0.946 | 5,200 |
| A first scan twice or four times as long | 0.947, 0.973 | 3,000, 4,500 |
| A tail 1.25 or 1.4 times as long | 0.955, 0.969 | 5,900, 8,500 |
| 1.8 times, as chosen | 0.988 | 12,500 |

A longer first scan is cheapest here, but would not grow with the table. The counts of the other cases in `crates/corpus/tests/small.rs` stayed within their limits.

**Test.** `faint_things_in_wide_stretches`.
