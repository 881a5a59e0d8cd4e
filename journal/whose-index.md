# Whose index it is

**This entry describes code that has been deleted.** [The registry](registry.md) replaced it.

## The problem

An index was tied to its table by the UUID alone. `register_table` and `rewrite_table_path` keep the UUID and the properties, so a copy named the
same folder. With yesterday's metadata registered under a second name, the two tables took the planner's lease from each other, the real one
counted 100 rows for 150, and `index drop` on the copy deleted every object of the real index. The one test of a copy had registered metadata from
before the index existed.

## Options

None of these was built but the last. They were judged against the cases that are now in `tests/changes/test_copies.py`.

| An index belongs to | Tells apart | Fails |
|---|---|---|
| The UUID and the table's folder | Replicas | A registered copy has the same folder. A new location loses the index |
| The name | Copies in one catalog | A rename loses the index, and a replica often has the same name |
| The catalog's address and the name | All copies | A rename, a restored catalog, and nodes that read from a replica of the catalog |
| The table with the newest commit | Old copies | A copy that is written to overtakes the real table |
| A name and a folder in the state, which pass on only with evidence | All but a copy with the same name and folder in another catalog | See below |

## What counts as evidence

"The old name is gone" was the first idea for a rename, and it has two holes. In another catalog the old name is always gone, so the state also holds a
hash of the catalog's address, which counts only when the name or the folder differs. And when the real table is renamed, the old name is gone for
its copies too, so the heir must have had every commit that the index has seen. Heirs claim by the same conditional write as any other change, so
there is never more than one.

States of earlier releases name no table. The index's folder has the table's first name, so a table of that name that still has the index is presumed
to be the owner, until a planner writes the owner down.

An indexer could erase the inherited properties from a copy, which would save it from judging the copy again. That would make a misjudgement
permanent, and write to a table that nobody asked us to index. Listings leave a copy out for ten seconds at a time instead.

## A clone of the whole catalog

A second catalog that holds the table under the same name and folder looks exactly like a restored one, and at first it was taken for that. Its indexers then published into the real index
and collected the real table's versions. From the new address nothing can tell the two apart, since a catalog that is lost and one whose indexers are down are equally silent.

| Option | Verdict |
|---|---|
| A new address needs a command that adopts the index | Not built. A renamed host, a proxy or a restore would stop the indexing until someone ran it |
| A new address gets an index of its own | Not built. Two addresses of one catalog would take turns at rebuilding it, and a restore would cost a whole build |
| The catalog that has had every commit gets the index | Not built. A clone that is written to first overtakes the original |
| Wait for the original's indexers to object | Not built. They may be down |
| The newcomer marks its table and keeps the old state inside the new one, and each reader takes the state that its table's marks choose | Chosen |

Nothing has to be decided at once, so no timeout can decide wrongly. The price is that a catalog which has really moved holds the old state's objects for 30 days.

The first draft listed the objects to spare within the newcomer's first write. A listing of a large index takes longer than a busy planner leaves between two writes, so that write would never have won.
Clean-up now makes the list before it first condemns anything. A clone is disowned by its mark and not by its address, since the address of a drill may later hold a true restore.

A clone at an address that is spelled the same, or one that takes no commits, still cannot be told.
