# H37: a batch whose reader paused kept its places in the bulk lane

**Found by** a model tester of the clients, before release 0.4.0.

**How it showed.** On an idle node with two or four threads, `search --batch --all` and Python's `all_pages=True` hung, and each next page got 429 after 30 s.

**Cause.** The clients fetch a query's further pages while they do not read the batch. A group took and left its place in the lane only when the response was polled, so four groups that had ended filled the window.

**Fix.** A group's run is a task of its own, which never waits for the reader (see H8).

**Twins.** The look-up of a batch's examples held a place in the same way, and is now a task too.

**Cost.** One task for each group.

**Test.** `test_a_batch_whose_reader_pauses_leaves_its_places_in_the_lane` in `tests/test_memory_bounds.py`.
