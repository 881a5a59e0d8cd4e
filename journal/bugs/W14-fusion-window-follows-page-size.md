# W14: a repeated fused ranking had other scores

**Found by** two model testers, at release 0.3.0.

**How it showed.** A repeat of a fused export, and the page's copied Python, gave other scores and another order.

**Cause.** The window of a fusion is the first page's size, and nothing recorded it. The check of a repeat compared only the set of rows.

**Fix.** The window is part of the `reading`, which exports record and the page copies. A repeat also compares fused scores, so an earlier release's export is refused if its window was another.
A fixed window would have been simpler, but would change the documented scores of every large page.

**Twins.** A cursor already held its window. No other ranking depends on the size of a page.

**Cost.** A new field of `reading`.

**Tests.** `test_a_fused_export_is_repeated_whatever_its_pages` in `tests/client/test_exports.py`.
