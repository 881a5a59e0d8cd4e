# W15: a batch dropped a filter, and rounded ids

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** With a shared filter and a query's own, Python dropped the one and the shell the other. A spreadsheet's `81.723` searched by frame 82.

**Cause.** Filters were merged like any other field. A cell is sent as quoted text, which a filter rounds to an integer as DuckDB does.

**Fix.** Both clients join the two filters with `AND`. In a filter that picks an example, the node refuses quoted text that is not a plain integer, so every client has the check. Ordinary filters still follow DuckDB.

**Twins.** `81.000` is refused too, since it may mean thousands. pandas' `7.0` is taken as far as a double is exact. In Python, a query's `None` no longer removes a shared argument.

**Cost.** None.

**Tests.** `test_both_filters_hold` and `test_an_id_that_is_not_exact_is_refused` in `tests/client/test_resumed_batches.py`.
