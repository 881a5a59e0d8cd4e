# B64: Python showed `corrupt_file` as "answered 500"

**Found by** a model tester.

**How it showed.** A query of a batch that met a damaged file failed with "answered 500", although the node had answered 200 for the batch and gives 422 for such a query alone.
Its twin was any single search with `corrupt_file`, `type_mismatch` or `internal`. The message was raw JSON, cut after 300 bytes, so a long path pushed the remedy out.

**Cause.** A code without a class of its own took the path that is meant for a proxy's page, and a batch made up a status for that path.

**Fix.** Every error that has a code and a message is shown whole, with its code and the node. Its class is as before. It costs nothing.

**Test.** `test_python_gives_the_whole_message_of_a_damaged_file` in `tests/client/test_batches.py`.
