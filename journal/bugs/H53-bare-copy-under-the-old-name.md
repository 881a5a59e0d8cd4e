# H53: a copy without properties under a renamed table's old name kept the index from both

**Found by** the property test in `scenarios/twins.rs`, and shown only in the simulated catalog.

**How it showed.** A table is copied before it has an index. Later it is renamed, and the copy takes its old name before an indexer has seen that. Neither table then has the index. It is back once the copy has another name.

**Cause.** A table without properties may be the index's own after a replace, so `holder` lets it keep the index from the renamed one. The copy cannot claim the index either, since nothing shows a replace.

**Fix.** In [the registry](../registry.md#the-five-rules), the table under the bound name has the index, with or without a stamp. Which of the two is the original is the question of [W81](W81-a-copy-takes-the-index-in-a-swap.md), and `index bind` answers it.

**Test.** `test_after_a_swap_the_name_has_the_index_and_bind_moves_it`.
