# L26: Trino's replace ended the index, and stranded kept snapshots

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester, with Trino 434 on Hive 2.3.10.

**How it showed.** After `CREATE OR REPLACE TABLE`, every query got "has no index". After the advised `index create`, kept snapshots were older than the index, and `index orphans --delete` offered to remove the only index that had them.

**Cause.** Trino keeps the UUID, the history and the tags, but resets the properties. A table without the record counted as unindexed, although no tombstone or reminder said so.

**Fix** (`version/index/reset.rs`). A table that names no index keeps one whose state file lives, is of format 4, and finds it to be its table. The table must descend from the one that the state rests on.
A replace that overlapped other commits does not, and counts if it still has a tag of ours. What else it takes depends on who asks, because the docs have users remove these properties from a clone:

| Who | Further evidence |
|---|---|
| A running process | None. It saw its own table lose them |
| A new process | A known address, and either a new snapshot that begins the table afresh, or a state that a planner wrote for the table without its record |
| `index create` | A known address, and no planner at work |

Following the marker for every table without a record was simpler, but each clone of an idle table would have joined the index as soon as its properties were removed.
Releases up to 0.3.0 dropped an index by deleting its state file, or left one of their own format, so none of theirs comes back.

**Twins.**

- A drop that leaves the files to another catalog has only its reminder, which a replace removes too. It now also notes its address in the marker.
- The replace removes the marks of a move, which would have brought back the state from before. A table without any property is judged as on a catalog without commits, and the marks are recorded again.
- An up-to-date copy that still named the index could take it from the replaced table.
- No marker listed an index of an earlier release. A process now lists it before its first write.
- `index orphans` needs `--force` for an index that covers a kept snapshot which the table's present index does not.
- By default Trino's replace also moves the table. The docs and the error now say that this needs `--allow-location`.

**What remains.** See [L30](L30-replace-undoes-an-alter-or-a-drop.md) and [L34](L34-replaced-table-loses-its-state-file.md). This fix also caused [L32](L32-alter-after-a-replace.md), [L33](L33-note-of-a-drop.md) and [W69](W69-replaced-table-takes-a-copys-index.md).
A clone at the same address that shares the index location can pass for the original after a replace or with `index create`, as it could with its properties ([L11](L11-clone-harms-the-index.md)).

**Cost.** One read of the marker for each process that writes the state. Where indexers make no commits, two more reads for each commit to a replaced table, until `index create` records the index again.

**Test.** The scenarios in `crates/version/tests/protocol/scenarios/resets.rs`, and `test_a_replace_that_resets_the_properties_keeps_the_index`.
