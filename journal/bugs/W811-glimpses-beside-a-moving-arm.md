# W811: glimpses were missed where an arm moves in view

**Found by** a model tester, who checked the fix of [W781](W781-glimpses-among-two-kinds-of-scene.md). Release 0.6.0 has it too.

**How it showed.** Eight stations have a smooth motion of rank six in every episode, as of an arm. In 0.5 to 1% of the episodes, another station fills a quarter of the view for about eight frames.
A search like five frames of one station, with a filter for the others, had a recall of 0.87 to 0.95. In the corpus it was 0.83 at 512 dimensions.

**Cause.** Nearly all these searches take the closer look, which ranks cells by the means of their stretches. The arm makes stretches wide, so a glimpse fits into one and hardly moves its mean.
Its cell ranked between 1,100th and 6,300th of 18,000. The look ended by a curve that it fitted to the first thousand cells, and those often held no glimpse at all.

**Fix.** The look ends with all cells whose stretches are wide enough to hide a hit. [Another entry](../what-a-stretch-may-hide.md) has the options and the cost. Stored indexes need no rebuild.

**Tests.** `faint_glimpses_where_an_arm_moves` in `crates/corpus/tests/small.rs`, which had 0.922 before, and `test_glimpses_beside_an_arm_that_moves_in_view` in `tests/test_two_kinds_of_scene.py`, which had 0.905.
