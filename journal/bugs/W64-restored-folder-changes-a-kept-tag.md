# W64: a restored folder changed a kept tag, where indexers may not commit

**Found by** a model tester of the operator's tools, on Hive 2.3.9.

**How it showed.** The index's folder was backed up, the index was altered, and a snapshot was kept. The folder was lost and restored. The tag then counted 200 rows, and had counted 600.

**Cause.** The commit of `keep` recorded the definitions, but left the record's generation as `index create` had set it. So any old state file passed for newer than the record.

**Fix.** `keep` records the whole state as an indexer would, with its generation, but without a current version. An older state file then counts as lost. The alters since the last `keep` are still undone, which is [W42](W42-tag-definition-after-restore-or-loss.md).

**Cost.** A few kilobytes more of properties on such a table.

**Test.** The case "an older folder" of `test_a_tag_keeps_its_definition_where_indexers_cannot_record_it` in `tests/changes/test_kept_readings.py`.
