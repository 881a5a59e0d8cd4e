# Which definition a snapshot or a tag has

Engines' tags are no longer traced or inferred: see [kept names](kept-names.md). What this entry says of marks and takeovers still holds.

## The problem

A snapshot has the definition with which it was last served as the head. A tag has the one that its snapshot had when the tag was set.
Both were worked out from several traces. Each fix added a trace or a rule, and new cases followed: [W95](bugs/W95-a-kept-snapshot-gets-another-definition.md) to W97, W105 to W110, W112 and W113. They had two causes.

- **A tag has no identity.** A name on a snapshot can be several tags in turn. No restore takes the registry back, so it had to guess which one a table shows, from removals, successors and addresses.
- **A takeover is two writes,** to the registry and to the state. Nothing said afterwards whether the second had happened.

## The options for tags

| Option | What it fixes | What it costs |
|---|---|---|
| More rules about removals | Each case that is known | It is what bred these cases |
| A name on a snapshot has one definition for ever | All cases | A weaker promise: a tag that is set anew has the old definition |
| `keep` writes the definition into the table's properties, in the commit that sets the tag | W105, W110 and W112 | A replace removes the properties and leaves the tag. An engine removes the tag and leaves the properties. A planner's late commit overwrites them |
| **`keep` writes it into the tag** | All cases of kept tags, without the metadata log, an address or the registry's note | A kept tag's age is no longer exactly 2⁶³ − 1 |
| The planner does so for engines' tags too | All cases, where it may commit | It would change when the user's tags expire |
| **An engine's tag is traced through the metadata files** | Its cases, for as long as those last | Reads of metadata files, where the answer depends on them |

The two in bold are built. The others were judged by reading.

## The model for tags

A tag has one field that its writer may choose, its maximum age. `keep` sets that to 2⁶³ − 1 ms less the *mark*, a 40-bit digest of the name, the snapshot, the definition and the later schema.
That is still 292 million years. The mark goes wherever the tag goes and ends with it. The tags that 0.4.0 kept have the mark 0, which the migration notes.

The registry has a note for each tag that a name has been on a snapshot, and no note replaces another. `rules/tags.rs` chooses among them.

1. A mark decides alone.
2. If all notes agree with what a new tag would get, there is nothing to decide. That holds unless the snapshot was the head at an alter, or at a change of columns after the name was first set.
3. Otherwise up to 1,000 metadata files are read backwards, to one in which a planner saw the tag or to one that lacks it. In the second case the tag gets the definition of the time when it was set. So does a tag without a note. It counts as later than an alter only if its file's date agrees with the order of the files, and is refused otherwise.
4. If the trail breaks off first, the tag gets `not_found`, and `keep` gives it today's definition. That is unless it is provably older than the alter. A trail that merely ends between two sightings proves nothing, since it may be a clone's (W127).

Under rule 3 the planner renews its sighting every 16 commits, or after half the log. So a node reads at most about 16 metadata files for its first query of such a tag, and each later file once.

## The model for takeovers

The planner *announces* a takeover in the registry, publishes its version, and then *confirms* it. An announced one counts only while the state's current version is its own, so an alter has nothing to withdraw. If the state is lost, it may have served, so it counts unless its alter was called off.
The confirmation notes the state's generation. An older state, from the table's record or a backup, counts as lost, because its versions would undo the takeover. That costs a rebuild where the folder is lost in the minutes before the table records an alter.

A takeover names a moment, which means little once a restore has given the table two histories. So each publication still corrects the takeovers where they differ from what is served.
Listing every snapshot's definition instead would take a write of the registry for each publication.

## What cannot be known

Take a table with an engine's tag, and an index that was altered since. The indexers stop. In one history an engine removes the tag and sets it again on the same snapshot. In the other it makes two commits that change nothing.
In both, more commits follow, and the metadata files that differed are deleted. The two tables then differ only in the random names of their files, and the index's files are the same.
Any reader gives both the same answer, so only a refusal is never wrong.

The same holds for a tag that was set after the alter, since a restore or a clone can show an unseen older tag of its name (W123). So that is refused too once its trail is broken, and `keep` gives it the very definition that it had.

Between two histories of a table, only clocks say what came first. A clone's tag from before an alter follows the same metadata file as a tag that is set just after it (W124). So each takeover has the planner's time, and a tag that is dated earlier is refused.
Giving it the old definition would be wrong for a writer whose clock is slow, which now gets a refusal if it tags within its clock's error after an alter.
The time is that of the announcement, since no tag without a note is served from then until the takeover. Dating a takeover again at each try was built, and dropped for that reason.

What remains is a clock that is fast. If such a writer tags a clone within its error before an alter, and no indexer sees the tag, then every file is as if it had done so afterwards. None of this applies to a tag of `keep`.

## How it was checked

`scenarios/tag_histories.rs` runs the real code through random histories of 40 events: tags, removals, `keep`, releases, alters, backups, restores, resets of the properties, an overflowing log, deleted metadata files, and planners at three addresses, one of them a clone's.
A third of the tables take no commits, and a third date lakepin's commits as a SQL catalog does. After each event, four addresses must give the model's definition. They may refuse only an engine's tag whose trail is broken, or that lay unseen in a clone or a backup during an alter of those tables. CI runs 100 seeds, and `TAG_SEEDS=2000` passed too.

## Wrong guesses

A model tester refuted two proofs of the first design. The table's own log is not all that a reader can see (W119), and an unconfirmed takeover does leave a trace, its announcement (W120).
That design took a tag beyond the log for the one last seen, unless a noted absence or the record spoke against it.

The planner was one future, and these changes made it overflow its thread's stack in a test. Its parts are now boxed.

The random histories refuted three drafts of rule 3.

| An unseen tag from a backup or a clone has the definition… | Refuted by |
|---|---|
| …of its table's record, as it had before | A clone's record stays old, so a tag that was set there after the alter got the old one. 1 of 60 seeds |
| …of the first note that was still fresh after it was set | With three definitions, the first may have no note |
| …from before the takeovers whose metadata files are later | A table without commits has no new file at an alter. 5 of 1,500 seeds. A takeover now also names the latest file that a planner has noted in any history |
