# L73: a repeated purge took another index

**Found by** a model tester of the fix of L56, which caused it.

**How it showed.** A table without commits had one index in `_lakepin`, and another under an `--index-location`. The second's `drop --purge` asked to be run again with `--unwitnessed`, and that run dropped and purged the first.

**Cause.** Once the index in the named location is dropped, the search for the table's index goes on to the other locations.

**Fix.** If the command's own location holds a dropped index of the table, it takes no index elsewhere unless the table's stamp names that. A purge then takes the dropped one, and a plain drop is refused.

**Cost.** After such a move, a table without commits needs `--index-location` to drop its new index.

**Test.** `test_a_repeated_purge_takes_no_index_in_another_location`.
