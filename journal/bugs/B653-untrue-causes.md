# B653: untrue causes

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some errors give untrue causes or useless remedies, as after a swap, a rename or a replace.

The cases are `at_least` after a swap, commands after a rename, `since` after a replace, `keep` of a tag that is older than the index, `ep IS NULL` for a join's alias, and a snapshot that expired unseen.

**Fixed.** A join's alias is no longer taken for a struct that the index lacks, and the error names a key to test instead. Where a snapshot's line ends, `since` and `at_least` name both causes, since a replace and an expiry that nobody saw look alike. `tests/test_messages.py` shows the first.

The other cases are open.
