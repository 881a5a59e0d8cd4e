# L11: a cloned catalog took or deleted the original's index

**Found by** a model tester, at release 0.3.0.

**How it showed.** A rehearsal of an upgrade, an alter or a drop in a clone of the catalog changed or deleted the original's index. Release 0.4.0 closed that for other addresses, with marks in the table and a state for each catalog.
It stayed open for a clone at the original's address, or at an earlier one.

**Fix.** With [the registry](../registry.md#the-five-rules), only a bound address decides, and `index bind` retires an earlier one. At the same address:

| The clone | Outcome |
|---|---|
| Lacks the newest indexed snapshot | Its alter and its drop are refused |
| Is up to date, and the original's planner runs | The command commits a random value, which the planner's table does not show, so it is refused |
| Is up to date, and no planner replies or nothing may commit | The command goes through. A dropped index keeps its files for seven days, so `index bind` undoes the drop. A second alter undoes an alter |
| Purges | Nothing is deleted while an indexer of the original runs |
| Plans | It can cost a rebuild of versions, but no definition |

**What cannot be fixed.** Take two runs. In one, the operator purges the index in the original while its indexers are down. In the other, a clone with every commit stands at that address, and the operator purges it there.
Every request gets the same reply in both, so the command does the same in both, and it must remove the files in the first. The README states that as a limit.

**The attempt to refute that** was made by a model that wrote none of the registry. The proof had been taken to cover any clone at the same address. It falls wherever the original is not silent, which gave the second and fourth rows.
The deletion by a plain drop was not forced either. These ways around the rest fail:

- An identity from the server. A physical clone copies PostgreSQL's system identifier, and REST, Hive and Glue have none. SQLite's inode and a restored database's identifier change with every restore, which must keep the index.
- A secret in the table or the catalog. The clone has it too.
- No purge at all. A drop is how users remove their words and vectors.

**A design that was given up.** In 0.4.0 an alter committed a mark, and each process went by the last definition whose mark its table had. That stopped a clone's alter even while the indexers were down.
But a replace or a restore removes a mark too, so it discarded real, confirmed alters ([L30](L30-replace-undoes-an-alter-or-a-drop.md)). An alter that must be undone is the smaller harm than one that vanishes.

**A model tester tried again to refute the proof.** A delay or a second confirmation before a purge fails, since the clone's operator waits and confirms too. So the proof stands for a silent original.
It does not cover a running planner where nothing may commit. The random value could be an advisory lock in PostgreSQL or a property of the namespace, and neither writes a metadata file. That was not tried, and would not work on a read-only REST catalog.

**Tests.** `tests/changes/test_clones.py`, and those that name a clone in `test_restores.py` and `test_copies.py`.

## What is open at bfd5146d

**How it shows.** A clone at the same address alters or purges the real index, even beside its indexer if a clock is a minute fast, nothing may commit, or the indexer uses another address.

**What must hold.** Without a witness, nothing is done that cannot be undone.

**Test.** No test is expected to fail for this yet.
