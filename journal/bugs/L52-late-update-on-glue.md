# L52: a late update on Glue replaced a table that was created again

**Found by** a model tester.

**How it showed.** A job dropped and created a table while an `UpdateTable` was held up. The new table then pointed at the old metadata, and its rows were gone.

**Cause.** The update's only condition is the version id, which starts again with each table. No look before sending helps, since the delay can come after it.

**Fix.** lakepin makes no commit to Glue unless the operator sets `risk-late-commits`. `crates/lake/src/risks.rs` holds this rule with those of L4 and L60, and `Catalog::commit` enforces it.

**Cost.** By default Glue has no pins and no `keep`. Tags of an earlier release stay until the setting is given or an engine removes them.

**Tests.** `test_by_default_nothing_commits_to_glue` and `test_an_index_on_glue_is_served_and_dropped_once_its_commits_are_withheld`. The other tests on Glue give the setting.
