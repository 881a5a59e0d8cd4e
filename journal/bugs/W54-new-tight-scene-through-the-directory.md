# W54: the directory missed the nearest cells of a new, tight scene

**Found by** a model tester, as a lead of 0.942 in one run. Three more tables on running nodes had 0.92, 0.84 and 0.69.

**How it showed.** 400,000 frames of one new scene came after the directory's tree was trained. `like` one of them, with a filter that left out its episode, often had none of the true ten.
Several examples and noisy `values` failed too, down to 0.73. Where the segments ranked, all had 0.99.

**Cause.** No group is near such a scene, so its entries are coded against far ones, and the codes' error outweighs the differences between its cells. The list then begins with the lucky cells.
The stopping rule took a cell's best score to be its key plus a gap that does not depend on the key, so it believed that later cells were worse. They were as good.

**Fix.** The rule fits a line to the keys and best scores of the scanned cells, with a slope from 0 to 1, and measures the gaps from that (`segment/vector/stopping.rs`).
Where keys tell little, it asks for a longer list, and so soon turns to the segments. That holds for any source of error in a key, and nothing stored changes.

Nine more tables had new seeds, scenes from a twentieth to nearly half as wide as they lie apart, all three metrics and up to 512 dimensions. Four had kinds under 0.95 before, and none has one under 0.97 now.

**Not taken.** The directory could size its list by its entries' own errors. By the arithmetic, its head would still hold only a third of the hits where keys are all noise.

**Cost.** Such queries take one or two more rounds. On the reference table of 1M rows, only anti-correlated filters through the directory scan more cells, 443 for 425.

**Test.** `test_a_tight_scene_that_came_after_the_directory_is_searched_whole` in `tests/test_mixed_cells.py` had 0.78 without the fix.
