# B767: vended keys capture a folder with a longer name

**Found by** a model tester, in release 0.6.0.

**How it showed.** Keys that are vended for the folder `t` are also used for `t_index`. Give the index's location another name.

**Cause.** `Grant::covers` compares strings, and not folders. Java's client does the same.

It is open. `test_keys_for_a_tables_folder_are_not_used_beside_it` in `tests/test_open_messages.py` is expected to fail.
