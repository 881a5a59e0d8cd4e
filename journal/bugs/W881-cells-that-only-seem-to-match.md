# W881: near cells that only seem to match end a list too early

**Found by** a model developer, who ran the corpus [with the least work of a large table](../recall-at-any-size.md#on-a-fresh-seed). The bug is open. It is a twin of [W793](W793-recall-under-a-far-filter-falls-with-the-size.md).

**How it shows.** On `two-models`, a query lies near the 1% of the rows that another model embedded, and its filter leaves just those out. No table has shown a recall under 0.95 by the usual rule, but its floors are a smaller share of a larger table.

| Rows | The usual rule | `least_groups=1,probed_marks=2` | And `least_entries=4` |
|---|---|---|---|
| 12M | 0.993 | | 0.950 |
| 24M | 0.993 | 0.987 | 0.818 |

By that scaling, the usual rule passes under 0.95 at about a billion rows.

**Cause.** The directory does not judge a label that over 80% of its entries have, so the near cells count as matches. A stripe expects all hits among them, and beside those no later group adds anything. It stops at its least work.
The search finds no match there and asks for a longer list, which stops for the same reason. The true hits lie in groups that were never opened. Any filter that the directory cannot judge should do the same, as should deleted rows.

**Tried.** A later list went on through all groups if the search's last hit lay far behind what the stripe's cells promised. The small table stayed at 0.913, probably since its searches end within their first list. It was not tried on the larger ones.
A whole fix should have the search itself notice that the forecast has failed, and ask for a list that is judged by its true last hit.

**Test.** `near_cells_that_prove_to_have_no_match_do_not_excuse_the_far_groups` in `crates/corpus/tests/small.rs` is expected to fail.
