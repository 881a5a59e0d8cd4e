# H160: The guard misses the head, and the index stands still

**Found by** `test_the_index_advances_beside_a_writer_that_expires_all_but_the_head`, which timed out once in a full run. That run's logs are lost, and 136 repeats passed, so it is not proven that it had this cause.

**How it showed.** A writer on a SQL catalog expired all but the head after each append. With 160 ms added to the indexer's requests for metadata, the index never advanced, and in a longer run with 500 ms, queries got `index_behind`. With 100 ms it stood still for over 20 s.

**Cause.** A commit that lost a race was tried again with the same updates, so the guard went to a snapshot that was no longer the head. If that had expired, the commit failed.
If not, the expiry that was waiting at our lock had often chosen it, and took the guard with it. After each such try the planner rested for 24 times as long as it had held the lock.

**Fix.** Where lakepin writes the metadata itself, each try plans the tags again if it finds a new head. So the guard lands on the head, which no expiry has chosen.
The pipeline may never read that snapshot as the head, so it takes the guard for proof that it was one.

**Cost.** Such a try copies the table's metadata in memory once more.

**What is left.** A REST server applies the updates itself, so nothing has changed there. The rest after a lock is unchanged too. The first test needs two commits within 30 s, so it can still fail if each holds the lock for over half a second.

**Test.** `test_the_guard_reaches_a_head_although_each_expires_within_one_of_our_commits`.
