# W118: tight cells were lost where the directory guessed too good a last hit

**Found by** the corpus, with `--seed 202 --stripes 2 --shards 4`. No release had it.

**How it showed.** On `common-mean:commits`, the opposite of a row had a recall of 0.957 in 30 queries, and 0.917 in the first six. All lost the same cell.

**Cause.** Since [W99](W99-tight-cells-behind-wide-ones.md), a stripe names the tight cells that may reach the last hit. But it only guesses where that lies, and nothing checked the guess.
Here it expected far too much of the wide cells.

**Fix.** Each listed cell comes with its floor, so the search applies the last hit that it has really found. If that lies beyond the guess, and the list's last cells may reach it, the search asks for a longer list.
That one goes by the known hits. The kind has 1.000, for 7% more cells.

**Test.** `tight_cells_beyond_a_wrong_guess`.

**Since then,** [W226](W226-tight-cells-behind-a-segments-ranking.md) has given both rankers one guard for tight cells, which replaces the one described here.
