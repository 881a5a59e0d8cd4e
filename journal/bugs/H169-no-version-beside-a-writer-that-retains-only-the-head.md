# H169: without commits, the index never advanced beside a writer that retains only the head

**Found by** a model, in a study of expiry without commits.

**How it showed.** A writer made four commits a second, and expired each snapshot soon after the next. From second 55 on, every query got `index_behind`.

**Cause.** A version was published only while its snapshot was retained. An indexer that lost the race for a manifest list also took that for a failure of the store, paused ever longer, and stepped down.

**Fix.** See [expiry without commits](../expiry-without-commits.md).

**Tests.** `tests/changes/test_without_commits.py`.
