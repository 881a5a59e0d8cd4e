# W811: glimpses are missed where an arm moves in view

**Found by** a model tester, who checked the fix of [W781](W781-glimpses-among-two-kinds-of-scene.md). The bug is open, and the code before that fix has it too.

**How it shows.** Eight stations have a smooth motion of rank six in every episode, as of an arm. In 0.5 to 1% of the episodes, another station fills a quarter of the view for about eight frames. A search is like frames of one station, with a filter for the others. Each figure is of 100 queries.

| Rows of 128 dimensions | Five examples | One example |
|---|---|---|
| 3M, on two seeds | 0.872 and 0.922 | 0.945 and 0.973 |
| 1.5M, on three seeds | 0.929 to 0.955 | 0.973 to 0.986 |
| 1.5M without the arm | 0.992 | |

**Likely cause.** The arm's motion makes up most of each mark, so a glimpse's lean is not beyond chance in `marks/leaning.rs`. This comes from reading the code. No fix has been tried.

**In the corpus,** the table `arm-views` has 0.922 to 0.977 on six seeds. Every such search takes the closer look there, and ends it too early. On the worst seed, `missed_in_cells=0.003` gives 0.975 for 2,450 cells
in place of 1,422, and `looked_cells=4096` gives 0.990 for 4,311. Either would make many other searches dearer, so neither was taken.

**Tests.** `faint_glimpses_where_an_arm_moves` in `crates/corpus/tests/small.rs` is strictly expected to fail. `test_glimpses_beside_an_arm_that_moves_in_view` in `tests/test_two_kinds_of_scene.py` expects the bug. Two runs had 0.905.
