# W117: the closer look ruled out cells by the signs of a centroid that is all rounding

**Found by** the corpus, with `--seed 202 --ranker cheapest`.

**How it showed.** On `switch:l2`, the mean of 20 rows had a recall of 0.838.

**Cause.** It is a twin of [W89](W89-signs-of-a-centroids-rounding.md). The look leaves out the cells that cannot reach the last hit, and judged that by their centroids' signs, as if those erred at random.
Where one value dwarfs the others, they do not.

**Fix.** A cell that has a row within its centroid's rounding is left out only if the centroid's bytes rule it out too. The kind has 1.000.

**Test.** `a_closer_look_keeps_cells_whose_signs_err_alike`.
