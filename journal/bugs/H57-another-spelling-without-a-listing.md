# H57: without a listing, a rename of case shut a table

**Found by** a model tester, in the fix of [L40](L40-a-failed-listing-gave-a-copy-the-index.md), which caused it.

**How it shows.** The namespace may not be listed, and `robots.Frames` is renamed to `robots.frames`. Searches get 503, and the commands exit with 5. So does another spelling on a catalog that ignores case, while its listings fail.

**Cause.** If neither spelling was listed, lakepin refused to say whether they are one table.

**Fix.** The rules of [the registry](../registry.md#the-five-rules) load the bound name. If that fails to exist, the change of case is a rename. If it gives the same metadata file, the other spelling may search.

**Test.** `test_a_rename_of_case_keeps_the_index_without_a_listing` in `tests/catalogs/test_unlisted_spellings.py`.
