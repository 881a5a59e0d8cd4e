# H35: one failed read refused a branch for a minute

**Found by** a model that tested the core under faults. The design review had named it as a twin of H6.

**How it showed.** After 2 s of 503s during a background build, `ref` got `index_behind` for another 61 s.

**Cause.** A snapshot that could not be indexed was left alone for 60 s, even if a query asked for it.

**Fix.** A query's wish ends that pause after 5 s.

**Twin.** A wish was also deleted while the pipeline was still on its way past that snapshot, so others were built first. `test_a_skipped_snapshot_that_a_query_asks_for_is_built_first` failed once by that, on a busy machine. The wish now stays.

**Cost.** A snapshot that can never be indexed is tried every 5 s for as long as queries ask for it.

**Test.** `test_a_branch_is_served_soon_after_the_store_has_failed_its_build` in `tests/changes/test_never_stuck.py`.
