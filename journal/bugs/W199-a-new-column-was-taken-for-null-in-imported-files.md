# W199: a new column was taken for null, although imported files held it

**Found by** a model tester, at b7e88470. bfd5146d has it too.

**How it showed.** Spark imported a file of another Iceberg table, which had one more column. The table later got that column. After `--add-vector`, an exact search found 5 of 1,005 rows.

**Cause.** A version was taken to have only nulls in any field whose id the table had not yet given out. An imported file may have any id.

**Fix.** Such a version is reused only if its page maps show that no file stores the field.

**Cost.** Indexing a column that is newer than the version reads every page map. If a file has the column, the index is built again. An index that is wrong already stays so. `verify` reports it.

**Test.** `test_a_new_column_is_not_taken_for_null_where_an_imported_file_has_its_id`, which fails without the fix.
