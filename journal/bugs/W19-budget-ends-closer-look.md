# W19: A budget silently ended the closer look

**Found by** a model that read the docs and the journal, which admitted it as a limit.

**How it showed.** Beyond a few million matches, texts on rare topics reached a recall of 0.89 to 0.95. Beyond about 100M frames, faint events were missed. The answers gave no sign of it.

**Cause.** A search with weak hits took the closer look only if that was estimated at 64 ms or less. Otherwise it ended with what the centroids had found.

**Fix.** The budget is gone. The search takes the look at any size, and fails at its deadline if it must. No cheaper rule is right, since [nothing tells a prompt for a faint event from any other](../closer-look.md).

**Twins.** The other limits of a search were read for the same fault. They choose between ways that give the same hits, or they make a list longer.

**Cost.** Nothing changes where the look was within the budget. Beyond it, a weak query costs time in proportion to its matches. At 100M reference rows, `directory_cost` expects weak hits for
7% of the mix: the prompts, and two thirds of the queries like a rare event. At a billion rows, the bare pass over the stretches took [250 to 520 ms](../closer-look.md#one-pass-that-far-queries-share), so the mix's mean
should rise by at least 17 to 36 CPU ms, and the stretches compete for the memory cache. That size was not run again. On large tables of texts, most queries now scan the signs of all their matches.

**Test.** `weak_hits_get_their_closer_look_on_a_table_of_any_size`, in `crates/segment/src/vector/tests/recall.rs`. It claims a billion rows for a small table.
The sizes at which the bug showed were not run on nodes.
