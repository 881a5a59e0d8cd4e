# H51: under a policy, one search with a capital letter shut a Hive table

**Found by** a model tester.

**How it showed.** After one search of `robots.Frames`, `robots.frames` gave everyone 403 until the nodes restarted. After one of `Robots.operator`, so did every table of `robots`.

**Cause.** Every load entered its name among the catalog's tables. The other spelling thus became a neighbour with the same folder and other readers, so the files were neither's. The survey then listed its namespace, which doubled the other tables too.

**Fix.** Only a name that a listing has shown is a neighbour, or has its namespace surveyed. That needs no knowledge of what a catalog ignores, so it holds for Glue and for REST over either, and for white space. Where the catalog refuses a namespace's listing, a load still counts.

**Considered.** Folding names in the Hive and Glue clients would leave REST out, and the policy would have to be checked a second time, on the folded name.

**Twins.** Another spelling passes no rule for rows: the listed name is its neighbour, so it is refused unless all its readers may search that too. The table's description is still given to someone whose rule matches only the other spelling, as that of any shut table is. For commands, see L39. B76 stays open. No real Glue was tried.

This fix caused [S18](S18-an-unlisted-table-was-no-neighbour.md), so a loaded name now counts unless a listing has shown another spelling of it.

**Tests.** `test_another_spelling_neither_shuts_a_table_nor_passes_its_rules` in `tests/catalogs/test_spellings.py`, and the one in `crates/lake/src/catalog/seen.rs`.
