# H65: a watcher never hears of the one node that has the catalog (fixed)

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** `test_one_node_that_has_the_catalog_keeps_all_others_fresh`, in one of three runs. Twenty more runs passed, so the cause was found by reading, and then shown with a test that forces it.

**How it showed.** One node refused every query with `catalog_unavailable` for as long as the outage lasted, while the others were fresh.

**Cause.** A node that reached the catalog offered itself to the watchers in turn, but stopped at the first that had fresh news, and never offered again while it was asked. A watcher took no word of the stand-in from another.
It could still hear through that other watcher, unless each had an address of its own and its last read had shown a later commit than the other's. It then could not tell that the other's news were of its own catalog.

The nodes' turns were the wrong suspect. The timeouts that only three nodes logged were those of the listing of tables.

**Fix.** The stand-in is the last node to have read the table in the watchers' place. Every call for news and every reply names it with the age of that read, and the later read wins. So no offer has to reach anybody in particular, and none can hide a better one.

**Test.** `test_a_watcher_that_has_seen_more_than_the_others_finds_the_stand_in` in `tests/faults/test_outages.py`.
