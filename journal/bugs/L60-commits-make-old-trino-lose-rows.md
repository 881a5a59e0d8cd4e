# L60: commits make old trino lose rows (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** A commit of lakepin's tags can make Trino 434 lose the new files of a statement, so that an `UPDATE` or `optimize` empties the table. The defect matches one that Iceberg's Java library fixed in 1.4.3. Setting `commit.manifest-merge.enabled=false` avoided it in one run.

**Cause.** After 99 inserts, a transaction merges manifests. If it then meets any other commit, Iceberg 1.4.2 applies it again without its new data files, as in apache/iceberg#9227. A lone writer meets no commit but lakepin's. Such a writer shows in its footers' `created_by`, so lakepin could withhold its commits. No later Trino was run.

**Test.** It has none yet.
