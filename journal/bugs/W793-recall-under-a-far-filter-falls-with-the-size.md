# W793: recall under a filter for far rows fell with the table's size

**Found by** [a run on a billion rows in a fleet's order](../billion-in-a-fleets-order.md#the-run).

**How it showed.** The kind `anti-correlated` has a vector, and a filter for the site that looks least like it. Its recall was 0.991 at 72M rows, 0.980 at 360M, and 0.94 to 0.96 at 1.18 billion.

**Cause.** A stripe opens its groups in steps, best first, and stops once the last two steps have added almost nothing. A step was a share of all groups, whether they had a match or not.
Under such a filter the best groups hold only a few stray matches, so two steps could add nothing for lack of any. A stripe then stopped after 300 of its 117,000 matching entries.
A small table was safe, since its least work is most of its groups. That share falls with the size.

**Fix.** A step lasts until it has also brought its share of the matching entries, and the least work is measured likewise. A filter that has nothing to do with the query, or that passes near rows, takes the same steps as before.

**Gain and cost.** In [a model](../recall-at-any-size.md) of 1.2 billion rows, that kind went from 0.975 to 0.991, for 3% more entries and cells. With the least work of a far larger table it went from 0.897 to 0.989, for 14% more entries.

**Test.** `near_groups_without_a_match_do_not_excuse_the_far_ones` in `crates/cells/tests/stopping.rs`.

**On [a billion rows](../billion-with-paced-copies.md#the-run) after these changes,** the kind had 0.989 in 409 answers.
