# L59: an upgraded index was lost to a restore or a lost registry

**Found by** a model tester, at bfd5146d.

| How it showed | Cause | Fix |
|---|---|---|
| A restore to before a new location lost the index | Earlier formats noted only the last location | The migration notes all that the table still shows |
| A lost registry undid an alter, where the table kept its record of format 4 | The index was migrated again from that record | The copy in the index's folder goes first if it is later |
| After a lost registry, `bind` on a copy took the original's index | The registry healed without the copy's dropped index | It heals from the copies in all the indexes' folders |

**Cost.** One more read for each index that is yet to be migrated.

**Tests.** Two near the end of `tests/formats/test_format_4.py`, and `test_bind_on_a_copy_leaves_the_original_its_index_after_a_lost_registry`.

## An older release's create

`index create` of 0.3.0 knows no registry and no consent. On a table without a stamp it declared another index and stamped the table, and that stamp went first.

**Fix.** An index from before there were addresses gives way to a live one that has its name and would serve the table without a stamp. That one becomes its successor, so its stamp counts for nothing.
This also covers a table whose stamp a replace has just removed. There is no need to tell it from an index that is only migrated late, since no command registers a new index beside such a one.

**Cost.** The old command still says that it has declared an index. `index bind --index` gives the table that one, if it was meant.

**Test.** `test_a_create_of_an_older_release_replaces_no_index_without_a_stamp`.

A model tester found that the old release's index still took over after a rename or a drop. It now gives way to one that has ever had its name, dropped or not.
