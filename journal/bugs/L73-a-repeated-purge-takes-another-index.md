# L73: a repeated purge took another index

**Found by** a model tester of the fix of L56, which caused it.

**How it showed.** A table without commits had one index in `_lakepin`, and another under an `--index-location`. The second's `drop --purge` asked to be run again with `--unwitnessed`, and that run dropped and purged the first.

**Cause.** Once the index in the named location is dropped, the search for the table's index goes on to the other locations.

**Fix.** If the command's own location holds a dropped index of the table, it takes no index elsewhere unless the table's stamp names that. A purge then takes the dropped one, and a plain drop is refused.

**Cost.** After such a move, a table without commits needs `--index-location` to drop its new index.

**Test.** `test_a_repeated_purge_takes_no_index_in_another_location`.

## On tables that take commits

A model tester found the rest at 4bd9173f. A trial index was dropped, the real one was created elsewhere, and `drop --purge` with the trial's `--index-location` purged the real one. So did a mistyped location.

**Cause.** The stamp went before the location that the user had named.

**Fix.** With that flag, a drop takes no index elsewhere, whether live or dropped, and `bind` refuses one unless `--index` names it. `alter` already refused, and `keep` changes no index.
The variable is a default for new indexes, which older ones need not follow. So it confines a drop only if its location holds a dropped index of the table.

**Cost.** A script that gives the flag for an index that lies elsewhere is refused.

**Tests.** The last two in `tests/changes/test_drops.py`.
