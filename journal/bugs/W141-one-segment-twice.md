# W141: one segment twice

**Found by** a model tester, at bfd5146d.

**How it showed.** A snapshot that the indexers had missed lacked half its rows, and the proof of coverage and `verify` both passed.

**Cause.** A task's name hashes only its inputs, and its outcome is stored until its version is published. The backfill builds several versions from each other before it publishes any.
Where a file went and came back, the same task was asked for twice, and gave the same segment. That had meanwhile been pointed at equal rows of another file.
The weights added up, but nodes keep segments by id.

**Fix.** An outcome is taken once, whatever the kind of task.

- A name belongs to the first living batch that asks for it. Another gets a random name.
- An outcome that has any object of the version's base is passed over, and the task is done anew. That covers outcomes that outlast their version, as when a planner dies after publishing.
- Names are otherwise as before, so a first indexing or a leap still resumes, even if the head has moved. The target snapshot in the name would have lost that.
- `Lender` had the twin: two cherry-picks could borrow one segment, and one could bring back a segment that the directories still covered. It now borrows neither.

The proof of coverage and the publisher refuse a version with a segment twice. So does `Root::open`, and with it nodes and `verify`, which report the root as damaged.
The planner takes a repeated object for lost, so its files are indexed again. `planner/audit.rs` reads each retained root once to find them unasked.

**Cost.** Two versions that are under way at once no longer share a task, but for those that read a version of format 4 or without its ledger. Each batch that writes objects makes a set of its base's objects.

**Tests.** `tests/formats/test_repeated_outcomes.py`, with the history `segment`. `long_absences_with_tags_rollbacks_and_equal_rows_leave_every_version_right` adds such histories at random.
