# W16: the Python client went back after a batch

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** A search after a batch could answer from an older snapshot than the batch had.

**Cause.** The batch's snapshot was not added to the client's memory.

**Fix.** It is, unless the batch named its snapshot.

**Twins.** Pages and exports begin with an ordinary search, which was remembered.

**Cost.** None.

**Tests.** `test_a_client_does_not_go_back_after_a_batch` in `tests/client/test_resumed_batches.py`.
