# B56: one 408 on a delete failed `index drop`

**Found by** a model tester, on Azure.

**How it showed.** `index drop` and `index orphans --delete` failed if the store answered one delete with 408.

**Cause.** lakepin makes Azure's deletes itself, and S3's single ones too. Their retries left out 408, which `object_store` repeats.

**Fix.** Both are sent again after a 408.

**Test.** `a_delete_that_is_throttled_or_timed_out_is_sent_again` in `crates/lake/tests/lake/other_clouds.rs`.
