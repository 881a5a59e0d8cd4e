# B187: `at_least` failed for good after a long absence of the indexers

**Found by** a model tester, at e6a7a131.

**How it showed.** An expiry and 110 further commits came while no indexer ran. `at_least` a retained ancestor then got 410.

**Cause.** The search for expired ancestors read only the metadata files that the newest one lists.

**Fix.** It goes on with the oldest file's own list, until it meets a head that the index has seen. So after such an absence, the first publication may read every metadata file since.

**Test.** `test_at_least_outlasts_more_unseen_commits_than_a_metadata_log_holds`, which fails without the fix.
