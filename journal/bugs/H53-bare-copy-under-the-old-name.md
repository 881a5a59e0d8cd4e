# H53: a copy without properties under a renamed table's old name keeps the index from both

**Open.** Found by the property test in `scenarios/twins.rs`, and shown only in the simulated catalog.

**How it shows.** A table is copied before it has an index. Later it is renamed, and the copy takes its old name before an indexer has seen that. Neither table then has the index. It is back once the copy has another name.

**Cause.** A table without properties may be the index's own after a replace, so `holder` lets it keep the index from the renamed one. The copy cannot claim the index either, since nothing shows a replace.

**Why it is open.** If the renamed table always won, a copy with the inherited record could take the index from an original that was replaced. A refusal that a rename ends is the smaller harm. No fix was tried.

**Test.** `a_renamed_table_keeps_its_index_if_a_copy_from_before_that_takes_its_name`, which is expected to fail, and checks the remedy first.
