# L300: a commit landed on an old Trino's snapshot

**Found by** a run of all tests, in which `test_an_old_trino_suspends_the_consent_until_the_operator_chooses_again` failed once. No row was lost, but such a commit can set off [L60](L60-commits-make-old-trino-lose-rows.md) or [L81](L81-the-guard-moves-during-an-expiry.md).

**How it showed.** The writer's metadata file was stored at 02.054 s, and lakepin's next one at 02.065 s, with the guard on the writer's snapshot. The planner first logged its objection at 02.122 s.

**Cause.** `Catalog::commit` judged the table that its caller had read. The backend then read the table again, for its first try and after each lost race, and applied the updates to whatever it found. A REST server does the same.

**Fix.** The permit judges the state that is changed (`crates/lake/src/catalog/committing.rs`).

- Where lakepin writes the metadata file, the permit is asked about the very file that each try replaces.
- On REST, each commit asserts the head that was judged. If that has moved, the table is read and judged again, and the commit is sent again.

An objection to a later state is a conflict and no denial, since denials count towards serving versions without tags.

**Twins.** The property that deletes old metadata files had the same race, and the same fix. The witness's proof and the retries of `keep --release` passed on a table that they had read before their first try, and now pass on the last one.

**What is left** are two limits of the REST protocol, which has no lock.

- None of its requirements is about a property, or about refs that a request does not name. A server can thus apply a commit just after that property was set, or after an old Trino's snapshot that is not the head.
- Beside writers that never pause, a commit that asserts the head never lands. The first form of the fix thus failed `test_a_first_guard_does_not_wait_for_writers_that_never_pause`, and would have got every query on such a table refused.
  So after four lost races in a row, each judged anew, the fifth try asserts no head. It can follow an old Trino's first snapshot by one request's time. On a table where some writer is always at work, a commit a moment earlier would have met that Trino's open statement, which is the harm that [no judgement can see](L60-commits-make-old-trino-lose-rows.md).

**Test.** `tests/catalogs/test_consent_in_a_race.py` lets the writer's commit land after lakepin has planned its own, for an indexer and for a command, on SQLite and on REST. All four cases fail without the fix.
