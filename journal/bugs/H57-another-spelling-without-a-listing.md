# H57: without a listing, a rename of case shuts a table (open)

**Found by** a model tester, in the fix of [L40](L40-a-failed-listing-gave-a-copy-the-index.md), which caused it.

**How it shows.** The namespace may not be listed, and `robots.Frames` is renamed to `robots.frames`. Searches get 503, and the commands exit with 5. So does another spelling on a catalog that ignores case, while its listings fail.

**Cause.** If neither spelling is listed, lakepin refuses to say whether they are one table. That fix stays, since a copy could otherwise take the index.

**Not tried,** for lack of time: an earlier name that no longer loads could count as a rename.

**Test.** `test_a_rename_of_case_keeps_the_index_without_a_listing` in `tests/catalogs/test_unlisted_spellings.py` is expected to fail.
