# H137: an imported column that comes back with another type stops the index (open)

**Found by** a model tester, at e6a7a131.

**How it shows.** An indexed column of an imported file is dropped, and added again as a number. After a minute all default queries get 503, until `index alter --remove` takes the column out.

**Cause.** The new column is indexed in the old one's place, and the name mapping gives it the old values, which cannot be read as numbers. PyIceberg cannot read that column either, but reads the others.

**Next step.** No fix was tried. The version would have to go without that column, and refuse only the queries that name it. Indexing its values as null would answer wrongly.

**Test.** `test_an_imported_column_that_comes_back_with_another_type_stops_nothing_else` is expected to fail.
