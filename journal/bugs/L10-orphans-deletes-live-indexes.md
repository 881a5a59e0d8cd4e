# L10: `index orphans --delete` deleted live indexes

**Found by** a model tester, at release 0.3.0, in six ways.

| How it showed | Cause | Fix |
|---|---|---|
| Staging removed production's index | The address left out PostgreSQL's user and options, Glue's region and SQLite's working directory | It has a second hash of all that |
| `doctor`'s remedy, on a catalog without commits | The command looked for the marker only in the default place | It judges each table by the state that it has just read |
| A renamed table that loaded slowly or failed | Such tables were left out | Every table is loaded. A passing failure ends the command, and a lasting one makes `--force` necessary |
| A gateway's 404 | One answer was believed | Two complete looks must agree. A plain 404 is [no longer](H6-failure-taken-for-a-verdict.md) an answer |
| The old catalog, 31 days after a move | Its address stayed among the known ones | It is forgotten with the kept state |
| An overlapping `index create` | The command did not look again | The folder must stay unchanged for 45 s, and the tombstone is a conditional write |

**Twins.** `index drop` on the old catalog did the same. A table with the index's UUID, such as one that was restored, may need the index, so that takes `--force` too.

**Cost.** `--delete` takes 45 s, and loads every table twice if there is a suspect. An index that only release 0.3.0 has written needs `--force`. Two PostgreSQL users are now two addresses, which a mark then shows to be one catalog.

**Test.** `tests/changes/test_orphans.py`, and `settings_that_choose_another_catalog_change_the_fingerprint` in `crates/lake/src/catalog/config.rs`.
