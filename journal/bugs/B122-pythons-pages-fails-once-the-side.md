# B122: Python's `pages` failed once the side table was written

**Found by** a model tester.

**How it showed.** With `side_snapshots={…: {"at_least": table}}`, a loop that labelled each page got 400 for the second.

**Cause.** Each page asked the PyIceberg table for its head again.

**Fix.** Later pages send no `side_snapshots`, since the cursor holds them. A batch and `mine` read such a table once.

**Cost.** None.

**Tests.** `test_pythons_pages_go_on_while_the_labels_are_written` in `tests/test_snapshots_read.py`.
