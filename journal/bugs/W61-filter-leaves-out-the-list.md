# W61: a search stopped although its list of cells had held no match

**Found by** a model tester, on a running node with default settings. The fixes of W1, W41 and W43 had caused it.

**How it showed.** On 600,000 frames of five sites, `like` a frame with the filter `site <> its own` had a recall@10 of 0.37 to 0.65 through the directory. Release 0.3.0 had 0.99.

**Cause.** The directory does not judge such a filter, so it listed the example's own scene. Cells that surround the query gave ten poor matches. With too few rows to judge the gaps by,
the rule stopped because no late cell had won. It took cells without a match for cells that their radii had ruled out.

**Fix.** Without gaps, a search stops only if the last hit beats the key of every unscanned cell. Whatever the gaps say, it goes on while the plain key of an unscanned cell beats the last hit, or that of a cell
at the list's end (`Ranking::owed` in `segment/vector/list.rs`). The tester's table has 0.997.

**Twins.** The tester also had 0.92 under a narrow range of a float, where a few listed cells hold a match. That has 1.0 now. By reading, `max_distance` gave a cut with no winner at all, and the same stop.

**Cost.** Such a query asks for a second ranking, as it did in 0.3.0.

**Test.** `a_filter_that_leaves_out_the_whole_list_gets_a_longer_one` in `crates/segment/src/vector/tests/unlike_cells.rs`.
