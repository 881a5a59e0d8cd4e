# L91: an old Java writer on a branch was forgotten

**Part of the code that this entry describes has been deleted.** lakepin now commits [only by consent](../commits-by-consent.md).

**Replaced.** The search for old writers is deleted, since lakepin now [commits only by consent](../commits-by-consent.md). The tests named here went with it.

**Found by** a model tester, at f4522167, with an imitation of such a writer.

**How it showed.** The writer committed to a branch beside a running indexer, and `keep` was refused. Once that snapshot had expired, lakepin committed again, which can cost that writer its rows as in [L60](L60-commits-make-old-trino-lose-rows.md).

**Cause.** A planner read the manifest lists only before a commit, and a write to a branch calls for none. A command that saw the writer made no note of it.

**Fix.** A planner that may commit looks at each new snapshot, whether or not a commit is due. A `keep`, or the release of a kept name, notes the writer that stops it.
A writer that no planner and neither of those has seen is still missed, as L60 says.

**Cost.** A planner's one `GET` for each suspect snapshot now applies to branches too.

**Test.** `test_an_old_java_writer_on_a_branch_is_remembered` fails on the code before.
Only its cases `keep` and `release` fail on the code before. The case `indexer` passes there too.
