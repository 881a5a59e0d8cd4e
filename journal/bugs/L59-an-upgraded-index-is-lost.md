# L59: an upgraded index was lost to a restore or a lost registry

**Found by** a model tester, at bfd5146d.

| How it showed | Cause | Fix |
|---|---|---|
| A restore to before a new location lost the index | Earlier formats noted only the last location | The migration notes all that the table still shows |
| A lost registry undid an alter, where the table kept its record of format 4 | The index was migrated again from that record | The copy in the index's folder goes first if it is later |
| After a lost registry, `bind` on a copy took the original's index | The registry healed without the copy's dropped index | It heals from the copies in all the indexes' folders |

**Cost.** One more read for each index that is yet to be migrated.

**Tests.** Two near the end of `tests/formats/test_format_4.py`, and `test_bind_on_a_copy_leaves_the_original_its_index_after_a_lost_registry`.

## What is open

`index create` of 0.3.0 knows no registry and no consent. On a table whose index has no stamp, it declares another and stamps the table. `Registry::add_migrated` then lets that one keep the name, and its stamp goes first. No file is lost.
The newcomer could be given the registered index as its successor. But the registry would have to tell it from an old index that was there before the upgrade and is only migrated later. That was not tried.
`test_a_create_of_an_older_release_replaces_no_index_without_a_stamp` is expected to fail.
