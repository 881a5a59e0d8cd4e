# B54: three small faults of the commands

**Found by** a model tester of the operator's tools. None of the fixes has a cost, but that `verify` reads a little more.

| How it showed | Cause | Fix |
|---|---|---|
| The same `index create` failed once an indexed column had been dropped and added again | It compared the declared field ids | It compares the columns that stand for them |
| `index alter --remove` refused a column that the table had dropped | It looked only in the schema | It also looks at the last names of the dropped columns |
| `verify` passed a corrupt ledger | It read neither the ledger nor the runs of keys | It checks both |

**Tests.** `test_create_and_remove_know_columns_that_were_dropped` in `tests/changes/test_definitions.py`, and `each_kind_of_corrupt_object_is_rebuilt_in_every_version_once_reported` in `crates/indexer/tests`.
