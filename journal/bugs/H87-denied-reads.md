# H87: a 403 or a missing bucket counted as a missing file

**Found by** a model tester.

**How it showed.** `NoSuchBucket` ended a cursor with 410. After a 403, a node and the commands said that a table has no index, a purge left its files and succeeded, an index was upgraded under the old release, and a node lost sight of an old index.

**Cause.** Any 404 with a code meant a missing file. `unless_closed` passed over every 403, so that a replica need not reach its original's index.

**Fix.** A read from a missing bucket is a failure of the store. A 403 is an error for the registry that the table's stamp leads to, or without a stamp for the table's own, and for every file of a registry that could be read.
Only the registries that are searched on the off chance, and that of a copy's or a clone's original, are left out if they are closed. They no longer pass for empty ones.

**Cost.** Where a process may not read the folder of indexes, a table without an index gives an error and not `not_found`. A node that can read no registry knows of no such table, so it is still ready.

**Tests.** `a_missing_bucket_makes_no_file_absent`, `test_a_denied_read_does_not_say_that_there_is_no_index` and `test_a_purge_whose_read_is_denied_does_not_report_success`.
