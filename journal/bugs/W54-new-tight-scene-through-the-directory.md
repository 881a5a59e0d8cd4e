# W54: the directory missed the nearest cells of a new, tight scene

**Found by** a model tester, as a lead of 0.942 in one run. Three more tables on running nodes had 0.92, 0.84 and 0.69.

**How it showed.** 400,000 frames of one new scene came after the directory's tree was trained. `like` one of them, with a filter that left out its episode, often had none of the true ten.
Several examples and noisy `values` failed too, down to 0.73. Where the segments ranked, all had 0.99.

**Cause.** No group is near such a scene, so its entries are coded against far ones, and the codes' error outweighs the differences between its cells. The list then begins with the lucky cells.
The stopping rule took a cell's best score to be its key plus a gap that does not depend on the key, so it believed that later cells were worse. They were as good.

**Fix.** The rule fits a line to the keys and best scores of the scanned cells, with a slope from 0 to 1, and measures the gaps from that (`segment/vector/stopping.rs`).
Where keys tell little, it asks for a longer list, and so soon turns to the segments. That holds for any source of error in a key, and nothing stored changes.

That left 0.925 for three examples in a very tight scene, where the radii rule out nearly all scanned cells and few remain to fit a line to. So the directory also says when its codes cannot rank:
if the best cells lie nearer to the query than half of their way to their groups. The segments then rank at once, as they do for blurred centroids (`blur_of_codes` in `cells/search.rs`).

Nine more tables had new seeds, scenes from a twentieth to nearly half as wide as they lie apart, all three metrics and up to 512 dimensions. Four had kinds under 0.95 before, and none has one under 0.96 now.

**Not taken.** The directory could size its list by its entries' own errors. By the arithmetic, its head would still hold only a third of the hits where keys are all noise.

**Cost.** Queries in such a scene ask every segment until the tree is trained again, which by the cost model takes about 100 CPU ms at a billion rows. On the reference table of 1M rows, only anti-correlated filters through the directory scan more cells, 443 for 425.

**Test.** `test_a_tight_scene_that_came_after_the_directory_is_searched_whole` in `tests/test_mixed_cells.py` had 0.78 without the fix. `a_search_does_not_stop_on_keys_that_tell_nothing` in `stopping.rs` is for the line alone.
It first passed without the line too, since a short ranking is always lengthened. It now also judges a whole ranking, on which the search stopped.
