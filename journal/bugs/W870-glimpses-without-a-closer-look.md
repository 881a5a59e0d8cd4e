# W870: brief glimpses were missed by searches that take no closer look

**Found by** new tables of the corpus, which were made to check the fix of [W811](W811-glimpses-beside-a-moving-arm.md). No release was run on them.

**How it showed.** `brief-arm-views` has 30 stations in 256 dimensions, and glimpses of about four frames. A search like five frames among the other stations had a recall of 0.83 to 0.93 at 1.2M rows. Only a fifth of those searches took the closer look.

**Cause.** A trace of each search's last estimate showed three.

- The search took the marks to have found all glimpses, and so judged the unscanned cells by a bell curve. But a brief glimpse hardly moves its mark, and so is not always sifted out.
- Half of the first list were cells of the query's own station, which the filter empties. Their chances made the list's end look steep, so the cells behind it seemed to hold nothing. That is a twin of W144.
- Where the curve had the long tail, the allowed loss was 3% of the hits that it promised, which were up to six times those that the search held.

**Fix.** The curve gets the long tail if many marks lean beyond chance and a glimpse could be a hit. The list is judged from its first cells that match. With that tail, the loss is a share of the hits that are held.
[Another entry](../what-a-stretch-may-hide.md) has the options and the cost.

**Tests.** `brief_glimpses_behind_the_cells_of_the_querys_own_scene` and `brief_glimpses_in_episodes_that_do_not_wander` in `crates/corpus/tests/small.rs`, and `near_cells_without_a_match_do_not_excuse_a_short_list` in `crates/nearest/src/stopping.rs`.
