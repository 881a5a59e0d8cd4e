# B653: untrue causes

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some errors give untrue causes or useless remedies, as after a swap, a rename or a replace.

The cases are `at_least` after a swap, commands after a rename, `since` after a replace, `keep` of a tag that is older than the index, `ep IS NULL` for a join's alias, and a snapshot that expired unseen.

**Fixed.** A join's alias is no longer taken for a struct that the index lacks, and the error names a key to test instead. Where a snapshot's line ends, `since` and `at_least` name both causes, since a replace and an expiry that nobody saw look alike. `tests/test_messages.py` shows the first.

The messages for a snapshot that the table lacks also name an expiry that nobody saw. A command after a rename asks the indexers which name they follow (`tests/changes/test_other_logins.py`).

After a swap, a request held on to the table that had lost the name, waited for its whole deadline and got 404. A search, a batch or `mine` that finds its table gone before it has read anything now looks the name up again (`tests/changes/test_swaps.py`).

`keep` advised a retry whenever it was given no snapshot. It no longer does for a name that has a tag (`tests/test_messages.py`).
