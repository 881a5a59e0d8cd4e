# H2: a short filter froze a node

**Found by** a model tester under stress, at release 0.3.0.

**How it showed.** `(x) -> ` forty times kept a worker busy for ever. A batch with a filter of five million ids never ended.

**Cause.** The SQL parser tries one reading after another, and each arrow doubled the work. The batch waited for more memory than a node ever grants to one query.

**Fix.** The parser gets four steps for each token, through a hook that every operand passes. That bounds all backtracking, where a list of forbidden tokens would have covered only the cases that we know.
A filter that is too long to be parsed reserves nothing, and no wait asks for more than can be granted.

**Twins.** Facets go through the same parser.

**Cost.** None.

**Tests.** `test_a_short_text_with_endless_readings_is_refused` and `test_a_batch_with_too_long_a_filter_ends` in `tests/test_costly_requests.py`.
