# W119: a tag that was set anew goes back to the old definition

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** An engine removes a tag and sets it again after an alter, while no indexer runs. Nodes search it with the new definition. After 110 more commits they search it with the old one, and the next planner notes that. With 90 commits they do not.

**Cause.** The trail ends with the table's own metadata log, of 100 files, and the tag then counts as the one that was seen last. That was taken for a limit which nothing can remove. But each metadata file has a log of its own, and by default none is deleted. The test follows them back to the removal. Where they are deleted, a refusal is still possible.

**Fix.** The trail goes on through the logs of earlier files, for up to 1,000. Where it breaks off, the tag is refused. That made the notes of absences needless.

**Test.** `test_a_tag_that_was_set_anew_many_commits_ago_never_has_the_old_definition`.

## What is open at bfd5146d

**How it shows.** An engine's tag can get another tag's definition. An outage of the catalog or a writer's clock brings an old one back.

**What must hold.** No definition is guessed.

**Test.** No test is expected to fail for this yet.

## The rest of it: no definition is inferred

**Found by** a model tester, at bfd5146d. A restored engine's tag got a later tag's definition, a commit from a slow clock got the definition from before an alter, and so did `exact` in an outage of the catalog.

**Cause.** A tag's definition was inferred from metadata files and clocks, and a snapshot's from the time at which a restore had left a history. A node also remembered the chosen version per mounted root, and a kept name kept the old root mounted.

**Fix.**

- Trails, sightings and the clocks' part in them are gone. A kept name has the definition of its mark. An engine's tag is searched like its snapshot, and is refused if that has had definitions that answer one query differently.
- A note that an earlier release wrote stands until its tag is seen to go, so that stored indexes open whole. Refusing those tags too failed the archives of formats 4 and 5. Such a tag that is removed and set again unseen keeps the definition that its name had.
- The snapshots that a restore has left behind are listed by id, and those that `main` gains get the definition that serves.
- A node remembers one chosen version for each snapshot, and forgets those that a takeover may have reached.

**Options that lost.** Giving an engine's tag today's definition changes its answers silently. Proving from metadata files that a tag is new cannot be done without a clock, since a clone or a backup can fork from the very file of the takeover.

**Cost.** An engine's tag on the head of an alter that changes a metric, words or a default column is refused until `keep` names it, even if it was set afterwards. After any other alter it has the new columns.

**Not covered.** A branch's snapshot that is committed after a restore to before an alter is still placed by its sequence number and its time. With a slow clock it gets the earlier definition, and keeps it. This comes from reading.

**Tests.** `scenarios/retagging.rs`, `commits_after_a_restore_have_the_new_definition_whatever_their_clocks_say` and `tests/changes/test_exact_in_an_outage.py`.
The tests that wanted an engine's tag to keep its definition now want the refusal or use `keep`, and the simulation and the checker of the promises state the new rule.
