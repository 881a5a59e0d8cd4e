# One migration to format 5

## The problem

Format 5 moves definitions and tags from the state file to [the registry](registry.md). Release 0.4.0 read four formats through branches in its decoders, its planner and its search.
Its state could also hold several definitions at once, one for each catalog that might be a clone. An index of format 4 had to go on serving, since 30 billion rows take an estimated 100 CPU hours to index.

## The options

Only the last was built, so the others have no numbers.

| Option | Why or why not |
|---|---|
| Keep the branches | All the guessing that the registry replaces would have stayed in the main path |
| A command that converts an index | Old nodes cannot read the result and new ones could not read the source, so queries would fail in between |
| One pure function in a crate of its own | Nodes use its result in memory while old indexers work, and the first writer stores it |

Formats 1 to 3 may hold wrong rows, and 0.4.0 served those while it built them again. The migration takes only their definitions and tags, and queries are refused meanwhile. That is what let their decoders go.

Storing takes two conditional writes. The state file comes first, because that is the one whose change fails an old planner's next write. It carries the registration too, so anyone can write the registry if the writer dies in between.

One format for all objects would have made every change to a header collide with every other. Each kind now has its own number and its own conversion.

## What the tests found

The function was written before its tests. Archives of 0.4.0 in nine awkward moments, the older archives, and a comparison with 0.4.0's rebuild then showed these faults.

| Fault | Cause |
|---|---|
| In mid-handover, the other address got `index_behind` once the index was stored | Only the storing address's versions were carried over. The others are now set aside, as when the planner changes its address |
| After a later loss of the folder, `exact` on the head of an alter had the earlier definition | The takeover's note lacked its first snapshot |
| A node told users that a tag's definition was lost, although the indexer then found it | Nodes do not read the old roots. They now answer `index_behind` |
| A tag lost a dropped column that only its root named | An alter before format 4 left such columns out of the definition |
| A repeated `index create` failed on an index that 0.1.0 had declared, and an alter kept its words | Its words became `plain`, as if someone had chosen that |

## A rolling upgrade

`tests/formats/side_by_side.py` runs two nodes and two indexers of 0.4.0 beside new ones, under a writer, and checks every answer against a scan. These are single runs of a dev build.

| Catalog | The old indexers are | Commits | Answers, all right | Refusals by new nodes |
|---|---|---|---|---|
| SQLite | Stopped | 49 | 127 | 0 |
| REST | Stopped | 46 | 120 | 0 |
| REST without commits | Stopped | 45 | 144 | 0 |
| SQLite | Paused, and woken after the upgrade | 51 | 131 | 0 |

Old nodes refuse once the index is stored.

## What it costs

- Formats 1 and 2 name no address, and format 3 only a server. Binding the address that migrates would let a rehearsal on a clone decide, so none is bound, and the first alter needs `bind`.
- An alter that cannot be built holds up the rebuild of such an index until it is called off, since there is no earlier version to serve.
- A rebuilt tag of those formats is read with the present name mapping, as an engine reads it. 0.4.0 took the mapping from the old root.
