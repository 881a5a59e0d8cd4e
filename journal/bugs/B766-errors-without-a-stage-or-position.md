# B766: errors that name no stage or position

**Found by** a model tester, in release 0.6.0.

**How it showed.** A late query with facets names no stage, and a filter that ends too early no position.

**Cause.** The parser's message for the end of its input has no position. Why the coordinator's own timer wins over the stage's error is not traced.

It is open. `test_a_filter_that_ends_too_early_names_a_position` in `tests/test_open_messages.py` is expected to fail.
