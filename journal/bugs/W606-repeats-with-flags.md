# W606: a repeat with flags gave other rows

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a merge, 5 of 15 `mine --repeat FILE --join … --select …` exited with 0 and had another row. `--window-before` dropped the file's `after`.

**Cause.** The command and the node both took a request with another join for another question, which is not held to the file. The three flags of a window's reach replaced it as a whole.

**Fix.** A join keeps every row, so one that is added changes no hit. The node now also knows its earlier question without such joins and their tables, and the digests in existing files stay valid. The command holds `search` and `mine` to their file unless the filter may name a join that has changed.
Each side of a window replaces only itself, and the other side keeps the file's `around`.

**Twins.** `--side-snapshot` now replaces the file's entry however the table is spelled. The other flags already edited only their own fields. Python's `repeat` takes no changes, and its `mine` gets the node's check.

**Cost.** A repeat that adds a join may now be refused, if its ranking is fused or its file was edited.

**Tests.** The three `test_w606_…` in `tests/client/test_mining_again.py`.
