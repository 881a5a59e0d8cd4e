# S4: the policy missed a table's files outside its current folder

**Found by** a model tester, and by reading the docs for the entry that points at another table's metadata.

**How it showed.** A table in the folder of another's files served them, if the other had moved or had a write path. So did a symbolic link, an entry that pointed at metadata from before a move,
and any table if the `--index-location` lay around the tables.

**Cause.** A table was known by the folder of its current metadata file alone. Local paths were compared as text. Index folders and allowed folders were open before any claim was weighed.

**Fix.** A table's home is every folder that its metadata names, and any folder that is named after it, which outlasts the metadata log. Local paths are resolved first, and again before each read of rows.
Index folders give no rows. An allowed folder sets aside only the claims of the folders that it lies in.

Reading every table's manifests would be exact, but costs each node the whole lake's metadata.

**Twins.** S8 and S9. An `--allow-location` around the tables, which S1 makes a common setting, lifted the policy as the `--index-location` did.

These remain, and the docs say so: files that no folder in a table's metadata leads to, and a link that is swapped between the check and the read.

**Cost.** A writer can make another team's table unavailable by naming its folder as a write path, as it could by creating a table there. Under a policy each visit parses the metadata twice.

**Tests.** `test_a_policy_knows_every_folder_of_another_teams_table` in `tests/test_confinement.py`, `a_link_leads_out_of_no_local_tables_folder`, and the tests in `crates/lake/src/storage/scope.rs`.
