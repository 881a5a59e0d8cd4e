# H760: a closed table under its old name stops a renamed one

**Found by** a model tester, in release 0.6.0.

**How it showed.** If an indexed table is renamed, and a table that lakepin may not read takes its old name, the renamed one cannot be searched, bound or dropped. Run `index bind` before the name is taken.

**Cause.** `judge` in `version/src/index/find.rs` loads the bound name, and passes on any error but a missing table.

It is open. `test_a_closed_table_under_its_old_name_does_not_stop_a_renamed_one` in `tests/test_open_outages.py` is expected to fail.
