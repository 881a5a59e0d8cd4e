# B49: `index status` failed when the current root was lost

**Found by** a model tester of the operator's tools.

**How it showed.** With the index's objects deleted and no indexer running, the command exited with the store's error, and showed neither the state nor the folder.

**Cause.** It read the root for the index's size, and took any error for its own failure.

**Fix.** A missing or corrupt root gives the state `failing`, with the cause in `error`. So does the row map that is read for a warning. A store that is out of reach still fails the command. It costs nothing.

**Test.** `test_status_says_that_an_index_whose_root_is_lost_is_failing` in `tests/test_untrue_health.py`.
