# B2: one refusal turned the tags off

**What users can still meet.** Versions are served without tags after 32 s in which all of lakepin's commits lose races on REST or Glue or are denied, and for one version if an engine removes the tags. An immediate expiry can then end a cursor.

**Found by** two model testers, and in the project's own documents.

**How it showed.** After one 400, a 403 from the store or a read-only failover of 3 s, versions were served without tags for up to 40 s. An expiry then ended cursors that were opened after the fault.

**Cause.** One denial was taken for a catalog that takes no commits, or no tags, and the next try came up to 130 s later.

**Fix.** A denial counts only when it repeats on a table that was read anew. Where the record shows that an indexer's commit has landed before, denials are waited out for 32 s, as lost races are.
After that they are tried again every 4 s, and each new snapshot's version waits for one try. A planner that has seen a tag of ours never concludes that the catalog takes none.
`index create` had the same fault, and now repeats a refused commit.

**A twin on SQL catalogs,** which a model tester found. With 2.2 s for each metadata file, the locked retry passed its limit of 4 s, and that was reported as a lost race. So was a first try of over 10 s, after which the
lock was never taken. The lock is now always tried, and a store that is too slow for it counts as an outage. Versions then wait, and after a minute queries are refused, until the store is quicker or the writers pause.

**Still open, and why.** After 32 s of denials, or of lost races on REST or Glue, versions go without tags. Only a tag keeps files from an engine's expiry, and only a commit sets one. Those catalogs have no lock,
so nothing that lakepin does can make a commit land. That leaves a choice between serving the new version and not serving it:

| Choice | Cursors that began before | Queries that begin later |
|---|---|---|
| Serve it, as now | Keep their snapshot, since no tag can be removed either | Are answered. A cursor among them ends with a true `snapshot_expired` only if a commit removes its files, and an expiry that spares less than the hold follows |
| Wait for the tag | The same | Are all refused from 60 s on, for as long as the commits fail. If the right to commit was withdrawn, that is for good |

Every query that fails by the first choice also fails by the second, and neither gives a wrong answer or harms the table. The second would also break the promise that catalogs which refuse commits give fresh answers.
Two middle ways gain nothing. Serving only versions whose files an existing tag has stops at the first append, since a tag keeps no later file. Answering without a cursor breaks every export instead of a few.
Waiting for 50 s instead of 32 s would only move the limit, and leave no time to index.

An engine that removes our tags and then expires takes the files of whatever is served, whenever it does so. It can do both in one commit, so no order of ours can help. The planner sets the tags again as soon as it sees that, and the next version waits for them.

**Cost.** A version waits for up to 32 s when the right to commit is withdrawn, and again after each change of planner.

**A model tester tried again to refute the proof.** Nodes could copy the files that a cursor needs, in place of a tag. But any row of the snapshot may be on a later page, so that is a second copy of the table. The proof stands.

**Tests.** `test_a_store_too_slow_for_a_locked_commit_does_not_turn_the_tags_off`, and the scenarios on denials at the end of `crates/version/tests/protocol/scenarios/tagging.rs`. Two of those scenarios and the test that is marked for B2 in `tests/changes/test_limited_catalogs.py` show what is open.
That test used to wait for the version and then demand its tag, which no fix could have met. It now also accepts a refusal.
