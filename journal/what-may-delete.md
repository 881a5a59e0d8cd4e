# What may delete an index's files

## The problem

Up to release 0.3.0, three kinds of process deleted files on one look at the catalog: an indexer whose table no longer named its index, `index orphans`, and clean-up.
Model testers lost a whole index that way in a dozen ways ([L9](bugs/L9-indexer-deletes-live-index.md), [L10](bugs/L10-orphans-deletes-live-indexes.md), [L12](bugs/L12-clean-up-after-lag-or-restore.md)).
A catalog may lag, be restored, be a clone, or sit behind a gateway, and it says nothing of that. Each earlier fix had added a rule for guessing better.

The rule now is that only the index's own folder authorises a deletion, and that a wrong guess costs a refusal.

## Every deletion

A request is *late* if it lands after its sender has given up or was paused, *lost* if it or its reply never arrives, *repeated* if it takes effect twice, and *wrong* if a reply is untrue.

| What, and where | Authority | Late | Lost | Repeated | Wrong |
|---|---|---|---|---|---|
| Condemned objects, `collect.rs` | The state has named their list for a hold, the table descends from the one that the state rests on, and a new count finds them unneeded | No version can be published with a listed object. One that a restore makes needed stays on the list for that reason | The list is replaced only after all deletions succeeded | Harmless | A catalog that lags stops the round. A root, list or chunk counts as lost only after two reads, and the objects of a lost root are counted again before they go |
| Outdated lists of condemned objects, `collect.rs` | The state names another list | Names are never used again | The list becomes a stray, and is condemned | Harmless | The state was read after the write |
| All of an index's files, `remove_if_dropped` | The tombstone in that folder, read just before | The folder is never used again | Another drop, a running indexer or `index orphans` goes on | Harmless | A missing tombstone deletes nothing. Only lakepin's own file names go |
| The lease, tasks, claims, outcomes and reports in `work/` | The planner or worker that made or served them | Costs a new election, or a task that runs twice | The planner tidies up | Harmless | The same as late. No version depends on these files |
| `doctor`'s trial file | Its own random name | Harmless | The file stays | Harmless | Harmless |

Markers and state files are no longer deleted at all. A late deletion of a marker could take the next index's state, which lies there on a catalog without commits.

## Every overwrite

| What | Authority | Late, lost or repeated | Wrong |
|---|---|---|---|
| The state, by any change | The revision that the writer read | At most one lands, and the next read shows which | A file that seems lost is written on condition that it does not exist. An older file counts as lost. For 30 s after a table has gone back nothing is written, and afterwards its versions are set aside |
| The state, by the tombstone of a drop | The revision, a reminder of the drop in the index's own table, no other known catalog, a table that has every commit that the index has seen, and no planner that stays | The drop has been confirmed by the catalog already | A clone at another address, or behind the original, or beside a running planner, writes none. See "What remains" |
| The state, by the tombstone of an orphan | The revision, two complete looks at the catalog 45 s apart, and no change in the folder between them | Any write of the state in between makes it fail. A create that overlaps notices the tombstone and fails | A look that fails ends the command. A table with the same UUID, or one that cannot be read, makes `--force` necessary |
| The state, by the tombstone of a refused create | The revision of a state that no one has changed | If the commit lands after all, the table names a dropped index, and the marker leads to the real one | A refusal must come three times |
| The state, by the tombstone of a rival create | The revision of a state that no command has confirmed and no indexer has changed, in a table that does not name it | Its own command confirms it by the same conditional write, so one of them fails | The rival's commit may still land. The table then names a dropped index, and the marker leads to the real one |
| The marker | Its revision | A late write fails | A running planner writes a lost one again |
| `record.json` | None: it is a copy | An older copy may stay, as an older record may | It is read only by `index create`, and only without a tombstone |
| Objects | A new random name | A write that took over 120 s does not count | Checksums |
| The `lakepin.*` properties, by a drop | The guard, where there can be one | Without a guard it may erase the next index's properties. Its reminder then sends readers to the marker, and the command or the planner records the index again | The tombstone, and not the properties, says that an index is gone |

## What the list turned up

- The late deletion of a marker, above.
- `index create` deleted its new state on any refusal, even of a commit that had landed.
- One untrue 404 for a chunk of the log took that chunk out of the state for good, with every older version.
- While a replica hid the planner's commits, the planner made them again and again. One simulated table gathered 1,167 pins.
- A drop that was tried again after a conflict erased whatever index the table had by then.

## Options

| Option | Verdict |
|---|---|
| A tombstone that expires | Not built. An old copy of the table can turn up at any time, and the file has about 150 bytes |
| Take a needed object off the condemned list | Not built. A paused collector could still delete it after a new version had named it |
| Have nodes ignore an older table for 30 s | Not built. Only writers do harm, and a restored tag should answer at once |
| Follow the marker whenever a table names no index | Not built. A clone from before the index would then take part in it. What a drop leaves in the table leads to the marker, and so does [a replace of the table that the state rests on](bugs/L26-replace-ends-the-index.md) |
| Tell lag by the metadata log alone | It may hold one entry. Sequence numbers come first, then the log, and then the time |

## The simulation

`crates/version/tests/protocol/simulation/misleading.rs` runs two planners, an operator and `index orphans` against a catalog that lags or is restored for up to ten minutes.
Requests are repeated, land up to 100 s late, or get a wrong 404 or 403. It holds that no whole version of a retained snapshot loses an object or its entry, and that the index catches up.
A deletion or a write that was decided before a restore is excused, and so is a version that was gone before it. No lie is told twice about one file. 1,000 seeds passed, and 2,000 with a replica that [goes back](bugs/L20-replica-goes-back-for-minutes.md).

## What remains

- A clone whose address is spelled exactly like the original's can drop the index or clean up its versions while none of the original's indexers runs. [L11](bugs/L11-clone-harms-the-index.md) says why that cannot be fixed.
- A catalog that hides a table for over 45 s, in a complete listing and while no indexer works on it, makes `index orphans --delete` remove its index.
- A `CREATE OR REPLACE` that began before a table's first `index create` removes the index's properties. The files stay, but the index must be created again.
- An indexer that is told that its table is gone gives up its lease. So a quiet folder is no evidence against a catalog that tells the indexers and the command the same lie.

## Tests that changed with the rules

| Test | Change | Why |
|---|---|---|
| `a_catalog_that_is_restored_elsewhere_goes_on_and_withstands_its_own_clones` | The stale catalog is refused only while a planner holds the lease | Refusing it always was H13. `a_catalog_keeps_its_versions_whichever_others_take_the_index_in_turn` holds that the displaced catalog loses nothing |
| `test_kept_snapshots_outlive_an_upgrade` | It ends the handover by editing the state | Clean-up now spares every object of formats 1 and 2 for 30 days, so the test would otherwise see it delete nothing |
| `test_the_index_of_a_purged_table_is_named_and_removed_and_no_other` | It adds `--watch-seconds=0` to `doctor`'s remedy | The remedy waits 45 s. No test runs it as printed, though the tester's script for L10 does |

The tester's script for a restore from before a relocation was run with `--allow-location`, which a relocated table now needs.
