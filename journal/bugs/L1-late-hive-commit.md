# L1: on Hive, a late commit of an indexer erased the writers' commits

**Found by** three model testers, on Hive 2.3.9.

**How it showed.** One request was held up for 13 s, or the indexer was paused until its lock lapsed. Confirmed snapshots then vanished from the table.
A pause of under a second, while two tables swapped names, put the old table's entry over the new one.

**Cause.** Without HIVE-26882, `alter_table` ignores the expected pointer, and only the table's lock orders commits. lakepin gave the lock up after 10 s of silence. But no lock is enough:
it lapses during a pause, and renames and drops take none.

**Fix.** Indexers swap only through a connection whose metastore has been seen to refuse a stale swap. No version number says so, as 2.3.9 and 2.3.10 answer `getVersion` alike, and vendors port the fix.
So lakepin sends a change with a wrong expected pointer and a new partition key. Hive checks the pointer first, if it can, and then refuses the key, so the change never lands and the reason
tells the two kinds apart. That was run on 2.3.9 and 2.3.10, and read in the source of Hive 4. A server that only imitates Hive and takes the change gets its entry back at once, and no commit from an indexer.
The verdict belongs to the connection, so a mixed set of metastores or a downgrade cannot mislead it.

A model tester then made a late trial land on a view that had taken the name, since a view's partition keys may change. The trial now also has a key without a name, which the metastore cannot store in any case. A name that is too long for its column was tried first, and Hive 2.3.9 took it.

Commands still commit to an old metastore, since a user asks for each, as with any engine. They check their lock after their last read, renew it while they wait for the reply,
and leave it to lapse if they never learn the outcome. With locks turned off they refuse. A command that is suspended in the instant before it sends, or a rename in that instant, is the risk that every Iceberg writer has there.

**Twins.** `doctor` made trial commits there, and no longer does. Glue's version id and SQL's `WHERE` make their swaps conditional. On Glue, a table that is dropped and created again between our read and our update,
and that has reached the same version id by then, would be overwritten. Glue offers no other condition, so that is so for every writer.

**Cost.** On an old metastore, no tag protects running queries, so an expiry that spares no recent snapshot can end a cursor. Each committing connection leaves one error in the metastore's log.
A command whose connection is cut during its swap can leave the writers waiting for the lock to lapse.

**Tests.** `tests/catalogs/test_late_commits.py`, on both real metastores. The scripts that showed the bug wait for an indexer's swap on 2.3.9, which no longer comes. Copies of them were run in which that wait may end without one, with the verdicts unchanged.

## Commands on an old metastore

**Found by** a model tester, at bfd5146d.

**How it showed.** On Hive 2.3.9, `keep` was suspended until its lock lapsed. Its swap then took the table from 700 rows to 600, and it exited with 0.

**Cause.** Commands relied on the lock alone, and nothing can fence a swap there.

**Fix.** They make no commit there unless the operator sets `risk-late-commits`. The check is made on the connection that sends the swap. Glue's twin is [L52](L52-late-update-on-glue.md).

**Cost.** By default there is no `keep` on such a metastore.

**Test.** `test_by_default_no_command_commits_to_an_old_metastore`. The earlier tests of commands on 2.3.9 now give the setting.
