# L39: under another spelling, a table was taken for a copy of itself

**Found by** the search for twins of H51.

**How it showed.** On a catalog that ignores case and white space, `index create "robots.frames "` declared a new index in place of the table's. So did `index create Robots.Frames` after a move that no indexer had seen yet.

**Cause.** The comparison of spellings knew only ASCII case, and counted only while the table was in its old folder. Otherwise the owner's name was loaded, and the same table came back as the original.

**Fix.** Names are compared without case and surrounding white space, wherever the table lies. As before, two names that the catalog both lists are two tables. The Hive client trims names too, so that a commit locks the name that writers lock.

**Left.** A catalog that ignores still more, such as accents, is not provided for.

**Tests.** `test_a_table_is_no_copy_of_itself` and `test_hive_is_asked_for_a_name_as_it_spells_it` in `tests/catalogs/test_spellings.py`.
