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

## The witness failed open

A model tester and a review found these ways past a running planner at bfd5146d.

| Way | Fix |
|---|---|
| The command's clock was a minute fast, so the lease seemed to have lapsed | A lease has lapsed only if the store's clock says so too, which the date of a new file tells |
| The planner used an address that is not bound, and said yes without looking | Every planner says yes only if it sees the value |
| The planner was silent for 5 s | The command asks until the lease has lapsed, and refuses after 90 s |
| The clone renamed the table, which ended the consent to commits | The command waits for the planner to see the rename, and refuses otherwise |

A purge without a witness now drops the index and leaves its files for the seven days. `--unwitnessed` lets an operator who knows that the catalog is no clone remove them at once.

**Cost.** After an indexer's crash, an alter or a drop waits up to 45 s. After a catalog was copied to a new address, both are refused until the old one's indexers stop. A purge needs the new flag where no indexer runs or nothing may commit.

**Tests.** `test_no_trouble_lets_it_pass_the_planner` and `test_without_a_witness_a_purge_needs_to_be_asked_for_again`.

## Where nothing may commit

There a clone's alter or drop still went through beside a running planner, and had to be undone.

**Fix.** The command now asks the planner whether it reaches the same instance of the catalog, and is refused unless it does. An instance is a SQLite file's inode in one boot of one machine, a PostgreSQL server's start time with the ids of the database and the table, or a Glue account.
Such an identity was rejected above because a restore changes it. That does not matter here, since it is never stored, and only two running processes compare it. It also needs no write, unlike a lock or a namespace's property.

A REST catalog or a Hive metastore that only answers reads gives a clone and the original the same replies. So both are refused there, until the user gives `--unwitnessed`.

**Cost.** On those two, and where the indexers read a replica, an alter or a drop without commits needs that flag while an indexer runs.

**Tests.** The last four in `tests/changes/test_clones.py`, and `test_without_commits_an_indexer_vouches_for_its_postgres_server`. What stays is the limit above, of an original whose indexers are down.

A model tester found that two catalogs in one database passed for one instance. It now includes the catalog's name, and Glue's endpoint.
