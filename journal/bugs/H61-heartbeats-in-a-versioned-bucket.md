# H61: heartbeats pile up in a versioned bucket (`doctor` warns)

**Found by** a model that read the code against S3's guide. During ingest the planner wrote `pulse` 297 times in a minute, which makes a million versions of one key in 2.3 days. S3 throttles a bucket whose objects have millions.

**Remedy.** It is the bucket's setting, so `doctor` warns when its trial file has a version. The heartbeats are as frequent as before.

**What was weighed.** A heartbeat that changes its name now and then would spread the versions over many keys. The lease and the state file are overwritten too, and cannot change theirs, and deleted segments would stay billed.

**Test.** `tests/catalogs/test_cloud_settings.py`.
