# W125: the page forgot which labels a subquery had read

**Found by** a model tester.

**How it showed.** Search on the page by a filter with a subquery, and then commit to the subquery's table. A facet that was opened afterwards counted other rows than the summary did.
A click on it, a copied link and copied code all gave other hits, and nothing said so.

**Cause.** The page sent only the searched table's snapshot back, and did not show `side_snapshots`.

**Fix.** A result holds on to them as it does to `now`. The summary names them, and *Keep snapshot* keeps them too.

**Test.** `tests/web/test_labels.py`.
