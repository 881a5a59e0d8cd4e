# L92: a clone alters or drops the original's index while no indexer runs

**Found by** a model, by reading bb048b95.

**How it showed.** With the indexers stopped, `index alter` or `index drop` in a clone of the catalog at the same address changed the original's index, without a flag.

**Cause.** Only a running planner was asked whether the command's catalog was its own. Without one, it was enough that the table had the newest indexed snapshot.

**Fix.** The command compares its catalog with what the index last saw, and is refused on any difference (`crates/version/src/witness.rs`).

- The registry notes the database at each bound address: SQLite's inode, the ids of PostgreSQL's database and table, or Glue's account. A restart changes none of those. `create`, `bind` and the planner write the note.
- The table must have had the metadata file for which the state was last written, and not just its snapshot.

**Twins.** `index commits` is checked in the same way, and [`keep` was missed](W237-a-clone-keeps-the-originals-name.md). On REST and Hive without commits, a running planner could confirm nothing, so every alter needed `--unwitnessed`, which also let every clone through.
The planner now answers with the table that it sees, and that must lie between the command's reads before and after.

**What is left** is a limit. Take a clone that has all the commits which the index has seen, on a catalog that shows no database, or from a copy of the whole disk while no indexer runs.
Every read gets the same reply there as in the original, where a plain alter must work. So such a decision can be undone for seven days, and it purges nothing.

**Cost.** After a restore into another database, with no indexer running since, a command needs `bind` or `--unwitnessed`. On REST and Hive a refusal takes 30 s, since the indexers' catalog may lag.

**Tests.** `tests/changes/test_clones_without_a_witness.py`.
