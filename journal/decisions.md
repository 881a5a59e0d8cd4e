# Decisions that name their predecessors

## The problem

Each index had a revision, and whichever copy of its registration had the higher one was believed: the registry, a process's memory or the table's record. A restore of `_lakepin` sets that number back.
The next command then took a number that running processes had passed, so they [undid it](bugs/L608-restore-undoes-a-command.md) or [ignored it](bugs/W609-nodes-ignore-commands-after-a-restore.md). Folders and kept names raised no revision, so [nothing wrote them back](bugs/S610-restore-accepts-a-folder-again.md).

## The rules

1. **A decision has a subject, a random id, and the ids of its last 64 predecessors.** The subjects are the binding with the index's life, the definition, the consent, each folder and each kept name. A command makes a new one even if it changes nothing.
2. **A copy wins a subject only if its decision follows the registry's.** A process merges its memory in this way, and then the table's record. Definitions and notes are united.
3. **Memory holds only what the registry has held,** so an indexer at any address writes it back. It takes no name from another index. Only a bound address writes back a record, which now carries withdrawals and releases.
4. **A missing stamp does not count against the table with the index's name** ([H631](bugs/H631-commits-off-gives-404.md)).
5. **A commit needs the consent and a stamp,** and only `on` and `create --commits` stamp a table without one ([L612](bugs/L612-restore-brings-a-consent-back.md)).
6. **An engine's tag gets the definition that serves when it is first kept** ([W611](bugs/W611-restore-changes-a-kept-name.md)).

## The options

A study modelled one index in Python, with every history of six events and random ones of 40. These are the study's numbers.

| Rules | Random histories that broke a promise, of 10,000 |
|---|---|
| Those of 0.6.0 | 3,948 |
| **These** | **0,** and none in 100,000 more or in 26 million steps |
| A revision in place of ancestry | 531 |
| One ancestry for the whole index | 125 |
| The copy wins where neither decision follows the other | 419 |
| No new id for an unchanged value | 54 |
| Memory is not written back | 207 |
| The record carries no withdrawals | 439 |
| The name needs a stamp | 3,305 |
| Indexers finish an `on` | 1 |

Clocks were not tried, since [H24](bugs/H24-older-state-and-slow-clock.md) came from trusting one.

## Where the study was wrong or silent

- **It wanted no trace of the stamp in the registry,** and a table without one to follow any rename. Six stories in `twins.rs` then gave a table another's index, such as a copy that had given its original's up. So the registry still says whether a stamp is *expected*, as part of the consent. That never allows a commit, and counts only against a table under another name.
  A restore across a choice about commits, followed by a rename, thus needs `bind`.
- **A name that counts at any address** broke two promises of the identity checker within six events, each by an index of a second catalog. It now counts only if all the registry's indexes share an address. One exception is left, which tables without commits always had: where the registry has no index of production, a clone's `create` in the same folder also serves production's table if that has no stamp. Such a table reads exactly like one that was restored to before its stamp.
- **It gave each subject an id at the upgrade.** A command on a restored backup of format 7 would then have cut off all that running indexers knew. The upgrade gives none, and such values go by the revision at which they were upgraded.
- **Folders lie in each other.** A decision therefore takes in those on the folders within it, and a copy accepts nothing that overlaps a withdrawal of which it has not heard. `--remove` of a folder that is not listed fails, but is recorded.
- **A release is news only to a registry that has a note of the name.** Otherwise one indexer's memory would bring back what another has just pruned, for ever.

## What cannot be known

- A restore while no process runs leaves every byte as if the lost commands had never run, unless a record tells. The manual says to repeat them.
  It first said to repeat them all. A model tester then changed a name's words in two ways: by a first `keep` of a tag that had moved since, and by a release that had already been written back. So only what is lost is repeated, and only a name's last `keep`.
- Nothing orders two lines of decisions, as when a backup from before an earlier loss is restored, or one that is over 64 decisions behind on a subject. The registry wins. Commands that change nothing count too, since a counter in their place would be a revision again.
- A dropped index is forgotten, so a restore undoes a drop.
- Restoring both the catalog and `_lakepin` undoes an `off`.

## Cost

Release 0.6.0 would drop the ids, so this is format 8. A subject takes at most 1 kB in the registry and in the table's record. With commits, a release, a change of folders and an alter that changes nothing each make one more commit.

## Tests

`restore_histories.rs` in the protocol's simulation runs the study's events and promises on the real commands, followers and planner. `restores.rs` beside it has the stories with several folders and names.
