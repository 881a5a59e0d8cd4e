# H782: tagging loses to a quick writer on a slow store

**Found by** a failure of `test_the_guard_reaches_a_head_although_each_expires_within_one_of_our_commits`, with its files in memory, where its writer makes about fifteen commits a second. Release 0.6.0 then failed it in one run of ten.

**How it shows.** The indexer logs "the metadata took over 4s to rewrite" and publishes nothing, so queries are refused after 60 s. Each request for a metadata file takes 500 ms in that test.

**Cause,** by reading. Before a commit, the indexer reads the metadata files that it has missed, to see whether an old engine wrote one. With the lock held that has 4 s, and each failure leaves more files to read.

It is open. No test shows it every time.
