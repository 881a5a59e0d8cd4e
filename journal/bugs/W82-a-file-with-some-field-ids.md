# W82: engines disagree on a file in which only some columns have field ids

**Found by** model testers, with [L41](L41-saved-hits-swap-their-columns.md), which made every export such a file.

**How it showed.** After `add_files` of an export, PyIceberg read `(12, 1234)` and lakepin `(1234, 12)` from one snapshot.

| Reader | A column with an id | One without |
|---|---|---|
| The specification's "Column Projection" | By its id, which is a must | By the name mapping |
| Java, and so Spark (`ReadConf` and `ParquetSchemaUtil.hasIds` at f7ea01160a) | By its id | Not read, since one id anywhere turns the mapping off |
| PyIceberg (`pyarrow_to_schema`) | By the name mapping, since one missing id turns all ids off | By the name mapping |
| lakepin | By its id | By the name mapping |

The specification's rule maps ids to columns that lack one, although the sentences around it speak of whole files. Java's behaviour was read in its source, and not run.

**Fix.** No reading agrees with both engines, so lakepin keeps that of the specification. It no longer writes such files, and `doctor` names them.
Refusing them would take a table offline for one file. `doctor` reads at most 2,000 footers, and says how many. It begins with the files whose names hold no UUID, so it finds an imported export among millions of an engine's files.

**Test.** `test_a_file_with_some_field_ids_is_read_by_them_and_named_by_doctor` in `tests/test_imported_files.py`.
