# B10: the metastore's entry grew for ever

**Found by** a model tester, on Hive with PyIceberg and with Java.

**How it showed.** Each snapshot left one more `lakepin.version.*` parameter in the table's entry, and `index drop` left them all.

**Cause.** Writers copy the table's properties into the entry, and remove only those that their own commit removes. lakepin removed its properties from the metadata file alone.

**Fix.** Each swap on Hive and on Glue, which has the same writers' code, takes every `lakepin.*` parameter out of the entry. Nothing reads them there.

**Cost.** None. Where indexers make no commits, what earlier releases left stays until a command commits.

**Test.** `test_our_properties_leave_the_metastores_entry` in `tests/catalogs/test_writers.py`.
