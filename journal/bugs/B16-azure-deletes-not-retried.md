# B16: deletes on Azure were never retried

**Found by** a model tester.

**How it showed.** With one delete in a hundred throttled, clean-up and `index drop` never ended.

**Cause.** Our own single deletes bypassed `object_store`, and so its retries.

**Fix.** They are repeated by the same schedule.

**Twins.** S3's single deletes, for stores that take no batch, repeated the whole batch after one failure, and share the fix.

**Cost.** None.

**Tests.** `a_delete_that_is_throttled_or_timed_out_is_sent_again` in `crates/lake/tests/lake/other_clouds.rs`.
