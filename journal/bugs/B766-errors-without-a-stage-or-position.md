# B766: errors that named no stage or position

**Found by** a model tester, in release 0.6.0.

**How it showed.** A late query with facets named no stage, and a filter that ends too early no position.

**Cause.** A heavy query runs on another thread, so the coordinator's timer fired before the stage's own error had come. And the token that the parser supplies for the end of its input has no position.

**Fix.** A search that misses its deadline names its slowest stage, from the record that the query log uses. The filter's tokens end with one that has a position.

**Tests.** `tests/test_messages.py`.
