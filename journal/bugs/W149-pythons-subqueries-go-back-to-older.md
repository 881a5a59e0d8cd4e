# W149: Python's subqueries went back, and an export's query followed its branch

**Found by** a model tester.

**How it showed.** A client that had seen a new label got frames by the deleted one, from a node that lagged. `Export.read(path).query` gave 1,500 rows for 1,000 once its branch had moved.

**Cause.** The client remembered only searched tables. An export's arguments held its `ref`.

**Fix.** The client remembers what subqueries read too. If an answer's side may be older than that, the call starts again with a bound, be it a search, a batch or `mine` (`bounds.py`). An export's `query` names the snapshot, and `Export.ref` has the name. The recipe for near-duplicates had a twin, and now passes its first page's `side_snapshots` on.

**Cost.** A call that meets a lagging node runs twice. A program that read `query["ref"]` must read `ref`.

**Tests.** `test_a_clients_subqueries_do_not_go_back` and `test_the_query_of_an_export_stays_on_its_snapshot_and_definition` in `tests/test_snapshots_read.py`.
