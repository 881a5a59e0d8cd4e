# W119: a tag that was set anew goes back to the old definition

**Found by** a model tester, on real processes.

**How it shows.** An engine removes a tag and sets it again after an alter, while no indexer runs. Nodes search it with the new definition. After 110 more commits they search it with the old one, and the next planner notes that. With 90 commits they do not.

**Cause.** The trail ends with the table's own metadata log, of 100 files, and the tag then counts as the one that was seen last. That was taken for a limit which nothing can remove. But each metadata file has a log of its own, and by default none is deleted. The test follows them back to the removal. Where they are deleted, a refusal is still possible.

**Fix.** The trail goes on through the logs of earlier files, for up to 1,000. Where it breaks off, the tag is refused. That made the notes of absences needless.

**Test.** `test_a_tag_that_was_set_anew_many_commits_ago_never_has_the_old_definition`.

## What is open at bfd5146d

**How it shows.** An engine's tag can get another tag's definition. An outage of the catalog or a writer's clock brings an old one back.

**What must hold.** No definition is guessed.

**Test.** No test is expected to fail for this yet.
