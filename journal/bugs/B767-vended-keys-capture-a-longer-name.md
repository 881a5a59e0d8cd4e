# B767: vended keys captured a folder with a longer name

**Found by** a model tester, in release 0.6.0.

**How it showed.** Keys that were vended for the folder `t` were also used for an index in `t_index`.

**Cause.** A grant's prefix was compared as a string, as Java's client does.

**Fix.** A grant is expressly for a location only if its prefix is a folder that holds it. Any other that fits as a string comes after those, and gives way to the process's own credentials. The first fix gave way only for the index, and a model tester showed the same for data in `t_data`. It is not dropped, since the REST specification does not say that a prefix is a folder.

**Test.** `test_keys_for_a_tables_folder_are_not_used_beside_it` in `tests/test_vended_keys.py`.
