# B3: expiry ends a long batch, and a cursor on a named snapshot (fixed where a pin can be had)

**Since 0.6.0** there are pins only with [the consent to commits](../commits-by-consent.md). By default, any expiry that frees its files ends such work, with `snapshot_expired`.

**What users can still meet.** Expiry can end a cursor or a batch whose snapshot [has no reader's pin](../tagging-before-serving.md#snapshots-that-are-being-read): on `exact`, `ref` or `as_of` if no commit can set it in time, as without indexers or on an idle REST table, and once readers have held that snapshot for six hours. On an idle REST table that also ends a slow cursor on a replaced head, once the hold's pin is past its maximum age of about 12 minutes. A cursor on `ref` can end within its 70 s if `keep --release` removes its name, and an expiry follows before the next page has had the snapshot pinned. Use `lakepin keep` for such work.

**Found by** the history checker, before release 0.3.0. The checker and the docs were then loosened to allow both.

**Cause.** Indexers tagged only the snapshots that were the newest within the hold. Nothing told them what nodes were still reading.

**Fix.** A node asks for a pin by a file in `work/`, and the planner lists the snapshot in the state (`crates/version/src/readers.rs`). No pin on which a listed snapshot may rest is released, and the next commit gives it one of its own.
A batch asks every 4 s, later pages ask too, and the first page on a named snapshot waits for its pin. That is the protocol of the first attempt, below. What is new is that readers no longer decide when lakepin commits:

| The first attempt's fault | Now |
|---|---|
| One commit a second | Readers' pins ride on the commits that are due anyway. All readers share one more for each hold, with three in a row, and one commit carries all that wait |
| They used up the room in the metadata log on REST | They get no commit where the server deletes files, and none that could fail an open transaction |
| Pins never went on an idle REST table | None is set there. Those from before go with the next snapshot or 12 hours after their maximum age |
| Later pages did not renew | They do |

Three more cases came up in the design. A snapshot that was only appended to has no pin, so it can expire before its batch has asked: the nearest tagged descendant is then pinned, and clean-up spares the root that the request names.
A late commit could release the pin of an earlier entry after a node had seen it beside a new one, so each entry's pin has its own name. And a failed commit for readers must not count towards the 32 s after which versions go without tags.

**Still open, and why no fix exists for all of it.** Only a tag keeps files from an engine's expiry, and only a commit sets one. Three promises cannot all hold: that every retained snapshot is served, that each cursor lasts 70 s,
and that readers can neither stop expiry nor crowd the writers. A client that opens a cursor on one snapshot every minute would keep it for ever. One that opens a cursor on another snapshot every second needs a commit a second. And with no indexer, nobody can commit.
The table comes first, so one of the other two must give way. Refusing the first page would fail every such query, although few cursors are followed. Answering fails only those that an expiry then meets, and with a true error.
So work goes without a pin in these cases:

- No indexer runs, or readers have used their commits, or the table is on REST and idle, or 256 snapshots are listed, or the query's deadline comes first.
- Readers have kept the snapshot for six hours. That is counted in the planner's memory, like the hold, so a restart lengthens it.
- `keep` had named the snapshot, and an expiry follows its release before the next page has asked. Pinning such snapshots is possible, but `keep --release` and an expiry would then free nothing for minutes, and no way of reading would be free of commits.
  An engine's tag used to count too. A job may move that at any time, so its snapshot now gets a pin like any other, which costs it none of its six hours. Its first page waits for that, and it shares the readers' commits. `test_a_cursor_outlasts_an_expiry_that_follows_the_loss_of_its_tag` shows it.
- An expiry that had read the table before the pin was set takes the pin with it.

A rule that refused new pins to a snapshot which an expiry had passed over would need no clock. It was dropped on paper: a reader of all retained snapshots lets no expiry show, and PyIceberg's expiry by id looks the same.

**Cost.** The first query with a cursor on an older snapshot waits about a second, and up to 4 s beside busy writers. A planner makes 2.5 more `GET` requests a second for each table. Expiry spares a searched snapshot for three to ten minutes.
The state has a new list in format 4.

**A model tester tried again to refute the proof.** A cursor could go on in the next version if a compaction has only moved its rows. That cannot give the rows that were deleted since, whose files the expiry has taken. The proof stands.

**Tests.** `crates/version/tests/protocol/scenarios/reading.rs` counts commits and hours on a virtual clock. Six tests of `tests/changes/test_long_work.py` fail on the code before. Its marked ones show what is open, and a scenario shows the end after six hours.
The marked test of a batch waited for the pin to go, which no fix could meet, and now waits for two other snapshots' pins to go instead. `tests/catalogs/test_writers.py` has the rule for REST.
The history checker used to let every named snapshot's expiry pass. It now lets one pass only if no reader's pin went early, and the expiry came within 15 s, or beside a fault, or after a user's tag.

## Three faults of the fix

A model tester found these by running it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A batch and a cursor on the head got no pin, and an expiry ended them | The head expired while the indexer was down, and the metadata files that named it as a parent were deleted. A request with no known heir was dropped | The first tagged snapshot after it is pinned. The request's root gives the order | `an_expired_snapshot_keeps_its_files_although_the_link_to_its_child_is_lost` |
| After a snapshot's six hours its first pages waited 3.8 s, and the node then stopped waiting for other snapshots' pins | Only the planner's memory knew that no pin would come | The state lists the spent snapshots | `a_reader_that_never_stops_holds_expiry_back_for_six_hours` |
| An idle planner made 9.8 requests a second for each table, and logged 416s | `Storage::size` follows a 404 with a read of the first byte, which an empty file lacks | One plain read | `test_a_planner_looks_for_readers_with_one_request` |

## An attempt that was undone: pins that readers ask for

Commit 26f3879 let a node ask for a pin by a file in `work/`. The planner listed the snapshot in the state and tagged it. A batch asked every 5 s, and a first page on a named snapshot waited about a second for its pin.
Batches and named cursors then outlasted expiry. A model that tested it found four faults within ten minutes:

| Fault | Figures |
|---|---|
| One reader of old snapshots made lakepin commit once a second, and the writers' commits failed | 12 of 24 commits without retries, and 2 of 3 slow appends with them. None failed without the reader |
| On REST with `write.metadata.delete-after-commit.enabled`, readers used up the indexer's budget of commits | 48 queries in 30 s |
| On an idle REST table the pins never went, so expiry freed nothing | 8 of 8 stood after ten holds |
| Later pages did not renew the pin | An export died after 197 s |

The first lets anyone who may search a table stop its writers, which is worse than this bug. A second attempt must give readers' pins a small budget of commits of their own, let one commit carry all that are waiting,
ask for none where the user's own tag keeps the snapshot, and release them on an idle table. The pacing also takes a writer that keeps losing for one that is still.
