# B2: one refusal turned the tags off

**Found by** two model testers, and in the project's own documents.

**How it showed.** After one 400, a 403 from the store or a read-only failover of 3 s, versions were served without tags for up to 40 s. An expiry then ended cursors that were opened after the fault.

**Cause.** One denial was taken for a catalog that takes no commits, or no tags, and the next try came up to 130 s later.

**Fix.** A denial counts only when it repeats on a table that was read anew. Once an indexer's commit has landed and the table has our tags, denials are waited out however long they last. So are lost races, on every catalog. A first fix gave up on both after 32 s.
After 20 s the state names the catalog's refusal, so that queries, `index status` and `--wait` do too. After 30 s of denials the planner steps down, since another indexer may have another login.
An operator who withdraws the right for good removes the tags, which would hold expiry back anyway. After 32 s more of denials, the planner then goes on without them. A planner that has seen a tag of ours never concludes that the catalog takes none.
`index create` had the same fault, and now repeats a refused commit.

**A twin on SQL catalogs,** which a model tester found. With 2.2 s for each metadata file, the locked retry passed its limit of 4 s, and that was reported as a lost race. So was a first try of over 10 s, after which the
lock was never taken. The lock is now always tried, and a store that is too slow for it counts as an outage. Versions then wait, and after a minute queries are refused, until the store is quicker or the writers pause.

**The limit.** An engine that removes our tags and then expires takes the files of whatever is served. It can do both in one commit, so no order of ours can help, and the cursor gets a true `snapshot_expired`.
Nodes could copy the files instead, but any row may be on a later page, so that is a second copy of the table. Two models that did not write this proof have checked it.
A catalog that has denied every commit of the indexers, or denies them on a table without tags, cannot be told from one that is meant to. The docs describe that as a catalog that takes no commits. The tags are still tried every 32 s.

**Cost.** While commits are denied or lose every race, queries on a changing table are refused after a minute, where they used to be answered. On Glue with `risk-late-commits`, writers that never pause can cause that. Removing the setting ends it.

**Tests.** `test_no_version_is_served_without_tags_while_our_commits_fail` and the four after it in `tests/changes/test_limited_catalogs.py`, and the scenarios on denials in `crates/version/tests/protocol/scenarios/tagging.rs`.
The tests that demanded versions without tags were replaced. The simulation's crowded catalog now has lulls, and must keep the same claims of queries as a willing one.
