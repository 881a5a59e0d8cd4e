# S18: a table that no listing showed was open to another team

**Found by** a model tester, in the fix of H51. No release had it.

**How it showed.** The catalog refused to list a namespace's children, or failed to list its tables. Another team registered a copy of a table there, and got its rows although the node had loaded that table.

**Cause.** Only listed names counted as neighbours.

**Fix.** A loaded name counts unless a listing has shown another spelling of it. Another model tester hid a table behind a listed copy whose name differed only in case, so a name also counts while the listing of its own namespace fails.

**Cost.** On a catalog that ignores case, two spellings of a new table can shut it until the next listing, and another spelling can while a listing fails.

**Test.** `a_loaded_table_that_no_listing_has_shown_is_a_neighbour` in `crates/lake/src/catalog/seen.rs`, and `test_a_listed_copy_of_like_name_does_not_hide_its_original` in `tests/catalogs/test_unlisted_spellings.py`.
