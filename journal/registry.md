# One registry in place of the guesses

## The problem

Iceberg gives a table no identity. Registering and renaming both keep the UUID and the metadata file, so each of these pairs leaves the same bytes.

| Pair | One history | The other |
|---|---|---|
| Swap | `a` is renamed to `b`, and a copy takes its name | A copy is registered as `b`, and `a` is left alone |
| Restore | A table is restored | It is dropped, and an old copy takes its name |
| Clone | A catalog stays where it is | A clone answers at its address, and the original is silent |

Up to release 0.4.0, lakepin [guessed between them](whose-index.md) from marks in the table's properties, tags and metadata log, and each guess could change a definition.
That bred about twenty bugs. Every fix added a mark and new cases, and the open losses of data grew from two to seven.

## The options

Only the last was built. The others were judged against the scenarios in `tests/changes`.

| Option | Why not |
|---|---|
| Go by names, and never read the table | A copy with its own index that is renamed into production silently gets the old definition. The loss of `_lakepin/` would end the index |
| Bind an index to a name for the deployment | A clone copies its configuration, and the name with it |
| Let any table read any version whose digests match | Digests prove the rows, but not which metric or words were wanted. A copy also has no pins |
| Accept a rebuild after a wrong guess | At 30 billion rows that is about 100 CPU hours, in which queries are refused |
| **A registry that only commands change,** with [five rules](../docs/versions.md#which-index-a-table-has) in one pure function, and `index bind` where they cannot tell | It costs users one command after a move of the catalog |

## The prototype

The rules were first written in Python, with a checker that tried every history of up to six events on three names and a clone. Its 13 promises held over 16 million steps, and each of nine mutants broke one.
Those are the prototype's numbers. It found two flaws in the first draft:

- `create` in a clone gave the real table an index. So a table without a stamp gets an index only at a bound address.
- `bind` left a clone's address bound. So it now replaces the addresses, unless `--add` is given.

## What the prototype left out

| Gap | What was built | What was rejected |
|---|---|---|
| A clone at the same address could alter or drop a live index | The command commits a random value, and the running planner says whether its own table shows that | A mark that each process looks for later. A replace or a restore removes it too, which had discarded confirmed alters |
| No planner answers, or nothing may commit | The decision holds and can be undone. A drop keeps its files for seven days, and an alter keeps the last version before it | Waiting for the lease to lapse, which takes 45 s after each crash of the only indexer. Keeping that version after every alter, which doubles the index's size for a week |
| Such a clone could still purge | Indexers whose own table may want the index renew an objection, and nothing is purged while one or a lease is live | No purge at all. A drop is how users remove their words and vectors |
| Without commits, a table has no record that could heal a lost registry | A copy of the registration in the index's folder | |
| A restore brought back the stamp of an index that `bind` had displaced | The registry notes the successor, as [L43](bugs/L43-a-replace-undoes-a-bind.md) describes | Dropping the displaced index |
| Without tags, a copy that was renamed into production and replaced unseen got the original's definition | Where several indexes are live, the stamp is read from the metadata log. Once the log has forgotten it, the name decides | A refusal whenever another index's name is vacant. One forgotten trial would then stop production after every replace |
| A replica has its original's UUID, name and stamp | The registry notes the table's folders, and a table that shares none has no candidate | |

## Wrong guesses

- The planner's next record of the index removed a command's random value, often before the planner had looked for it. The record now leaves it.
- The planner first inferred from the table's properties whether an alter could have been a clone's. That missed the alter of a clone while no indexer ran. The command now writes down whether it had a witness.
- An indexer first objected to a purge only under the bound name. A clone that renamed its table moved that name with its drop, and could then purge the files.
- An objection first ended when the table got another stamp. A clone that dropped the index and declared a new one had the original's planner stamp that, and could then purge the first.
- The design was expected to delete about 3,300 lines and add 1,000. The guesses are gone, but the table above, the consent to commits and the migration take as much as they did.
  `crates/version/src` had 9,463 lines in release 0.4.0 and 9,712 with the registry, beside 1,351 in `crates/migrate`. Its division into layers and later fixes took it to 10,517.
