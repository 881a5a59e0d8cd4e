# B164: an old Trino in a clone ended the commits to the original

**Part of the code that this entry describes has been deleted.** lakepin now commits [only by consent](../commits-by-consent.md).

**Replaced.** The search for old writers is deleted, since lakepin now [commits only by consent](../commits-by-consent.md). `test_the_consent_does_not_hold_in_a_clone_whose_old_trino_does_not_end_it` covers this case.

**Found by** a model tester of the fix of [L60](L60-commits-make-old-trino-lose-rows.md), which caused it.

**How it showed.** An old Trino wrote to a clone that shared the index, while the clone's indexer planned. The original then got no pins and no `keep` without `risk-old-trino`.

**Cause.** The note on that writer held at every address.

**Fix.** A planner makes that note only at a bound address, or at the first one that ever planned.

**Cost.** Indexers that have moved to an address that is not bound heed such a writer only while its snapshots last.

**Test.** `test_an_old_trino_in_a_clone_ends_no_commits_to_the_original`.
