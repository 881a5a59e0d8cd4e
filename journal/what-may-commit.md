# What may commit to a catalog, or write or delete a table's file

**Amended.** Every commit here now needs [the consent](commits-by-consent.md), which has replaced `--allow-commits` and `risk-old-trino`. `doctor` makes none.

Release 0.3.0 could destroy a table in four ways, L1 to L4 in `bugs/`. So every call that commits, writes or deletes was listed by a search of the source, and each was asked what a late, lost, repeated or wrong reply does.
The index's own files are left out here, since only their folder authorises a deletion.

## Commits

All go through `Catalog::commit`, which requires the table's UUID. None adds a snapshot or moves `main`.

| Who | Authority | Also requires | Late or repeated | Reply lost or wrong |
|---|---|---|---|---|
| The planner: tags and record | The table names the index, and the state is this table's | The guard, which it replaces | Fails, since the guard is gone. With no guard it can set outdated properties, which the next commit mends, and a tombstone keeps a dropped index away | The next read of the table decides. A version waits for tags that it has read |
| The planner: erasing a record that landed after a drop | The reply names no index | The guard, if there is one | As a drop | Tried once. `index drop` removes what is left |
| `index create` | The user | A guard that it sets first | Fails on the guard. Every try declares the same index | It reads the table and tries again |
| `index drop` | The user | The same | Fails on the guard. With none, its reminder sends readers to the marker | The same. Files go only after a tombstone |
| `keep`, `search --keep` and `keep --release` | The user | That the tag has not moved | A repeat fails or changes nothing. A late one can set a tag that was released since, or remove one of the same name and snapshot | The command fails, and may be run again |
| A mark, from a new address | An indexer or command that is about to change the state | Nothing, or the guard | Adds one property | It is looked for before the next |
| `doctor` | The user, on an unindexed table that is no known copy | Nothing | Can leave its trial property, and a tag that ages out in ten minutes | It tries again |
| `sandbox` | The user, on a table that has its seed property | The head | It is that table's writer, and commits as an engine does | |

Each kind of catalog must then refuse a commit that rests on an outdated table.

| Catalog | Condition | If no reply comes | What is not covered |
|---|---|---|---|
| REST | The server applies our updates to its own newest state | Unknown, and read again | The server may delete old metadata, which [L4](bugs/L4-copy-deletes-originals-metadata.md) bounds |
| SQL | `WHERE` the pointer is the old one, in one message | The pointer is read, and else it is unknown | A restore that brings the old pointer back lets a swap land that was under way. Its file follows from that very state |
| Glue | The entry's version id | The same | A table that was created again under the name, and has reached the same id, between our read and our update |
| Hive with HIVE-26882 | The expected pointer, as tried on this connection | The same | A rename that rewrites the entry in the same instant is the metastore's own race |
| Hive without it | The table's lock, for commands only | The lock is kept | A command that is suspended until its lock lapses, or a rename, between its last look and its swap |

Two calls change nothing, and only ask whether a commit would be taken: an `UPDATE` of no row or Glue's entry written back, and the change that Hive always refuses.
The planner also frees Hive locks, but only an indexer's whose heartbeat has stopped. The metastore checks that holder's swap, so no writer's commit is at risk.

## Files in the table's folder

| Call | Authority | If it is late, lost or repeated |
|---|---|---|
| Writes the next metadata file | A commit on SQL, Glue or Hive. The name is random, beside the catalog's file | It overwrites nothing. The swap is sent only after the store has confirmed it. Otherwise an orphan is left |
| Deletes that file | No request that names it was ever sent to the catalog | Nothing else can name it |
| `sandbox` writes, and expires files | As above | It deletes only after its commit, by the snapshots that are left |

No other code of the service writes there. If the user puts the index inside the table's folder, its clean-up deletes only files with an index's own names in the index's own folder.
The recipes in `clients/python/examples` write through PyIceberg, in single commits that require the head which they have checked. An export writes only the file that the user names.

## What the list turned up

- The swap on SQL, and the first file of a table that exists already, were deleted on a reply too.
- Glue took any 200 for success, also that of a redirected request.
- A denied swap must now leave its file, so an indexer without the right would have left one at each try. Hence the calls that only ask.
- `index create` left a guard on a metastore where no indexer would ever move it.
- `doctor` made trial commits to a metastore that cannot check them.
- The metadata log was written back as parsed. It is now copied as it stands.

## In detail, as of commit 6fa6e016

### What a commit may do

On a SQL catalog, Glue and Hive, lakepin writes the table's next metadata file and swaps the catalog's pointer to it. It deletes no file that a catalog may have seen, so a swap
that was sent and failed leaves a file for the table's orphan removal. It also leaves older files and their log to the writers' next commit.
Writers copy the table's properties into its entry in Glue or Hive, and each commit of lakepin's removes its own from there.

#### Hive without HIVE-26882

A metastore with that fix, such as Hive 2.3.10 or 4, refuses a commit that rests on an outdated table. Any other applies it, however late it arrives, and so would undo the writers'
commits. No version number tells the two apart. So on each connection that it commits through, lakepin first sends a change that every version of Hive refuses, and reads
the reason. The metastore logs that as an error.

| Who commits | With the fix | Without it |
|---|---|---|
| Indexers | As on any catalog | Never, so [no tag protects running queries](../docs/commits.md#without-commits). `doctor` warns of that |
| `index create`, `index drop` and `keep` | As on any catalog | Under the table's lock, as an engine does, and with an engine's risk: do not suspend the command, or rename or drop the table while it runs |

Without the fix, a command that gets no reply renews its lock and waits for up to five minutes. If it still cannot tell whether its commit will land, it leaves the lock, and writers wait until the metastore lets that lapse.

#### With `write.metadata.delete-after-commit.enabled`

A metadata file is then deleted when a commit pushes it off the table's log. A registered copy or a cloned catalog shares those files with its original, and may look just like an original.
Its own writers delete them once the log is full, and lakepin's commits fill it sooner, so turn the property off on every copy.

lakepin makes no commit to such a table until you give `--allow-commits` to `index create` or `index bind`. By that you say that no other table shares its metadata files.
The consent holds only for the bound name and catalog addresses, so no copy inherits it, and a renamed table needs it again. Without it the table is indexed and searched, but [has no pins](../docs/commits.md#without-commits), and `keep` is refused.
