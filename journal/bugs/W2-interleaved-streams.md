# W2: Recall fell to 0.65 when many robots sent their frames in turn

**Found by** a model tester, on running nodes with default settings.

**How it showed.** With 10,000 robots in two scenes, a segment held about eight frames of an episode, and a plain `like` found two thirds of its hits. Shuffled short episodes gave 0.56.

**Cause.** So few frames are no stream, and share wide cells with other episodes. Thousands of those cells have like keys, which differ more by their inner radii than by holding the query's kin.
The search found ten near-duplicates from other segments in its first 330 cells, took them for strong, and stopped.

**Fix.** That of [W1](W1-small-commits-not-found.md). Here half of the table surrounds the query, so the search takes the closer look where that costs less than scanning those cells.
Stretches show where each episode's frames lie within a cell.

`vector_recall fleet --rows 1000000 --segment-rows 80000 --streams 10000`, 40 `like` queries, on a busy machine:

| Ranked by | Recall before | After | CPU ms before | After |
|---|---|---|---|---|
| The segments | 0.510 | 1.000 | 1.2 | 6.3 |
| The directory | 0.787 | 1.000 | 2.7 | 9.2 |

**Twins.** Shuffled episodes of 40 frames in 20 scenes, under all three metrics, now reach 0.97 or more.

**Cost.** On such tables, a query costs time in proportion to its scene's rows. Cells of their own for shorter streams would lower that, at the price of a centroid for every few rows. That was not tried.

**Test.** `tests/test_mixed_cells.py::test_frames_of_many_robots_that_send_in_turn_are_found`.
