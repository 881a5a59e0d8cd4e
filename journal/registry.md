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
| **A registry that only commands change,** with [five rules](#the-five-rules) in one pure function, and `index bind` where they cannot tell | It costs users one command after a move of the catalog |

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

## In detail, as of commit 6fa6e016

### What is stored

The index lies in `<parent of the table's folder>/_lakepin/`, or under `--index-location`. Engines would remove it from inside the table's folder.

| Where | What | Holds |
|---|---|---|
| `<uuid>.json` | The *registry* | Each index of the table and its copies, with its definitions, its binding and a *note* of each tag's definition and schema. It is never deleted |
| `<table>-<uuid>/<index id>/state.json` | The *state file* | The newest versions, the chunks of the *log*, which lists the older ones and the history of `main`, and what clean-up may delete |
| `…/objects/`, `…/work/5/` | | The immutable objects, and the indexers' lease, tasks and reports |
| `lakepin.index` in the table's properties | The *stamp* | The index's folder, which ends with its id |
| `lakepin.record`, and `…/record.json` | The *record* | A copy of the index's entry in the registry |
| Other `lakepin.*` properties | | A copy of the state, and the indexer's last error. Values of over 4,000 bytes are split, for Hive |

| Tag | Points at | Removed | Maximum age |
|---|---|---|---|
| `lakepin-head-…`, the *guard*. Its name is a stamp too | The head at lakepin's last commit | By its next commit | A day, renewed after half |
| `lakepin-pin-…`, a *pin* | A snapshot whose files a later commit removed | After the hold, and after 13 minutes in any case | About 12 minutes |
| `lakepin-pin-read-…`, a *reader's pin* | A snapshot that a cursor or a batch is reading | Three to ten minutes after its last reader | About six hours |

The maximum age matters only when no indexer runs. Spark's expiry honours it and PyIceberg's does not.

### The five rules

Iceberg gives a table no identity, since a renamed table and a registered copy both keep the UUID and the metadata. So each index has a *binding*: one table name, and the addresses of its catalog.
An address is the catalog's URI without the password, its name, and whatever else chooses it: PostgreSQL's user and options, SQLite's absolute path, Glue's region, endpoint and id, or REST's warehouse and prefix.

1. **Candidate.** A table's candidate is the live index that its stamp names, or else the one that is bound to its name and address. An index that cannot be stamped goes by its name at any address, and follows a rename that changes only the case, or any if no copy of the table has had an index. A replica in another folder has no candidate.
   Once `bind` has put one index in another's place, the old stamp counts for nothing. Where several indexes are live, a stamp that a replace has removed is read from the metadata log.
2. **Search.** The candidate serves the table unless another table with this UUID has the bound name.
3. **Rename.** While the bound name is vacant, indexers follow the one table that has the newest indexed snapshot, or if none has, an earlier name of the index. At a bound address they record the rename.
   A table that has neither, but is the only one, *borrows* the index. It is indexed without commits until the index's own table returns.
4. **Decide.** `index alter` and `index drop` need a table that indexers follow, a bound address and the newest indexed snapshot.
5. **Heal.** A record that is newer than the registry stands in for it, and a bound address writes it back. It never tells of a drop, and never gains a table an index that the registry gives to another.

Every refusal names [`lakepin index bind`](../docs/indexes.md), which binds the index to a table and an address without a rebuild.

| After | You need |
|---|---|
| A rename, a new location or a `CREATE OR REPLACE` | Nothing, but the earlier folders must be in [`--allow-location`](../docs/catalogs.md#where-a-tables-files-may-lie). Trino's replace makes a new folder by default |
| A restore | Nothing. Indexers take the older table for a lagging replica for 30 s, and then follow it |
| A restore to before an indexed column was added | `index alter`, if `index status` names the column as missing. A column that gets its field id is never searched in its place |
| A new address of the catalog | `bind` before the next alter or drop. With `--add` the old addresses stay bound |
| A restore and a rename together | `bind`, for pins, `keep`, an alter or a drop |
| A rename beside an equally fresh copy | `bind`, for indexing to go on |
| A copy has taken the table's name | `bind` on the renamed table, unless an indexer saw the rename first or the copy should have the index |
| The table has lost its stamp together with its name or address | `bind` |
| A table comes back under a name that a copy's own index has taken from it | `bind --index`, to choose between the two |
| A copy or a replica | `index create`, for an index of its own. `index drop` removes only what it has inherited |
| A clone of the catalog | `index create --index-location` with a folder of its own. Until then it shares the index, and its indexers plan only while the original's do not |

#### A clone at the same address

Such a clone differs from the original only in what its table shows. So an alter or a drop first commits a random value and asks the running planner whether its own table shows that. If not, the command is refused.
Where no planner replies within 5 s, or the command can make no commit, the command goes through. A second alter or `bind` then undoes it without a rebuild. `--purge` deletes nothing while an indexer of the original runs and reaches its catalog.
An indexer of such a clone can become the planner. It then delays indexing, can cost a rebuild, and lets the clone's commands through. Such a clone also has the original's consent to commits.
So give a clone another address, or at least turn `write.metadata.delete-after-commit.enabled` off in it.

## What a command compares to rule out a clone

At a bound address, `alter`, `drop`, `commits`, `folders` and `keep` are refused if the command's catalog can be told from the index's own. `bind` compares nothing, since by it the operator says which catalog that is.

| The command compares | With |
|---|---|
| A random value that it commits, if it may commit. `keep` does so only on REST and Hive, and `commits` never | What a running indexer sees |
| Otherwise, its SQLite file, PostgreSQL server or Glue account, and on other catalogs the table's commits | Those of a running indexer |
| If no indexer runs, its database and the table's commits | Those that the index last saw |

A table that leaves the catalog for a while can lose its index to an up-to-date copy, which passes for the renamed table. On SQLite and PostgreSQL, the copy does so only once it has had a commit.
