# W191: recall is 0.93 where episodes start at one of 30 home views

**Found by** a model tester, at 4bd9173f. It is open.

**How it showed.** On 3M frames, a new frame under a filter that keeps 4 to 7% of the frames missed 5 to 7% of its hits.

**Cause.** The missed rows lie in listed cells just behind the first scan. Their gaps spread several times as far as those of the scanned cells, to which the curve of gaps is fitted.

**Test.** `known_bug_w191_cells_behind_the_first_scan_spread_further_than_those_in_it` in `crates/corpus/tests/small.rs`.
