# H137: an imported column that came back with another type stopped the index

**Found by** a model tester, at e6a7a131.

**How it showed.** An indexed column of an imported file was dropped, and added again as a number. After a minute all default queries got 503, until `index alter --remove` took the column out.

**Cause.** The new column is indexed in the old one's place, and the name mapping gives it the old values, which cannot be read as numbers. PyIceberg cannot read that column either, but reads the others.

**Fix.** The error now names its field and its file. If that field only stands for a dropped one, the planner tries again without it, for the head and for skipped snapshots. A query that names it is refused, and `index status` warns of it. Indexing its values as null would answer wrongly.
The column is tried again when the file leaves the table, when the schema or the mapping changes, and when another indexer begins to plan. Nothing new is stored.

A file that does not fit a declared column still stops the index, as does one that does not fit a column which the last version on the head's line has. One bad import must not cost a column its index.

**Cost.** Commits wait during each such try, which reads the column until it meets the file, or all indexed columns if it is a vector column. For a moment after the file has left, the column is still refused. An alter fails unless it removes the column.

**Tests.** `test_an_imported_column_that_comes_back_with_another_type_stops_nothing_else` fails without the fix. The three tests after it in `tests/changes/test_lookalikes.py` cover the column's return, skipped snapshots and a bad import.

**Three more ways.** A model tester stopped the index after a served version had had the column: by a later name mapping, a rollback to the file, and a move of `main` to a branch with it.
`is_indexed` trusted a version that was read under another mapping, or that was no ancestor of the head. It now asks the last version on the head's own line, and only if that found the column by today's names.
`test_an_unseen_rollback_to_an_unreadable_column_stops_nothing_else` and the two tests after it cover them. [B225](B225-refusals-around-a-left-out-column.md) has the smaller faults.
