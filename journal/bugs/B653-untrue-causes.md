# B653: untrue causes

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some errors give untrue causes or useless remedies, as after a swap, a rename or a replace.

The cases are `at_least` after a swap, commands after a rename, `since` after a replace, `keep` of a tag that is older than the index, `ep IS NULL` for a join's alias, and a snapshot that expired unseen.

It is open. The first test of `tests/test_open_messages.py` shows one of them, and is expected to fail.
