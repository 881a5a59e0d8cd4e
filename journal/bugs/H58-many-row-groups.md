# H58: a file of over 32,768 row groups took its table offline

**Found by** a model tester. A recorder that calls PyArrow's `write_table` at every tick makes such a file, and so does a Python export with small pages.

**Cause.** The `parquet` crate numbers row groups in an `i16`, and refuses the footer. The format needs that number only for encryption.

| Option | Outcome |
|---|---|
| Upgrade the crate | Its fix (apache/arrow-rs, pull request 10149) changes a public type. The sources of 58.4.2 and 59.3.3 have the refusal, and 60.3.0 does not. `iceberg` 0.11, the newest, needs 58 |
| Add release 60 beside 58 | That builds the crate twice, and `--repeat` would need a second Arrow too |
| Decode the footer in parts | Chosen. lakepin could already walk a footer's Thrift |

**Fix.** If the crate refuses a footer, it gets copies that each list 32,768 of the row groups, and the results are joined. Data files, delete files and `--repeat` all go through that function. Delete `decode_in_parts` once `iceberg` allows release 60.

**Test.** `test_a_file_may_have_more_row_groups_than_16_bits_count` in `tests/test_imported_files.py`.
