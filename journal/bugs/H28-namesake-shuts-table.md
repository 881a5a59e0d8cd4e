# H28: under a policy, a namesake shut an honest table

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** A table that was published by a rename got 403 once its old name was used again in another folder.

**Cause.** The fix of S4 takes every folder that is named like a table for that table's, since a move leaves no lasting trace in its metadata file.

**Fix.** The manifests keep that trace. Where only a name ties a folder to a table, and a table in use lies there, each process reads the manifests of the namesake's retained snapshots. The claim lapses if they list no file there.

**What remains.** A table whose old name is used again in the very same folder shares that folder, which is H29.

**Cost.** For each such pair, a process reads the namesake's manifests once, and then loads it every 15 s and reads the new ones. The first look can hold back the opening of tables for 5 s, and the table is refused until that look ends.

**Tests.** `test_a_namesake_elsewhere_does_not_shut_a_table` and `test_a_namesake_keeps_the_files_that_a_forgotten_move_has_left_behind` in `tests/test_confinement.py`.
