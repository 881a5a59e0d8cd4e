# W215: after a rollback, Python went back past a snapshot that still stood

**Found by** a model tester, at 3714f659. [W211](W211-python-goes-back-to-rolled-back-rows.md)'s fix had caused it.

**How it showed.** A client saw B and X, and X was rolled back to B. A node on an old catalog then gave it A, with rows that B had deleted.

**Cause.** The client kept only its last snapshot. One refusal could also make it give up other bounds: those of overlapping calls, and those of the request's other tables.

**Fix.** It again remembers 256 earlier snapshots, and the newest takes the place of one that is given up. It gives up only a snapshot that a probe for that very one was refused for. `docs/python.md` has the guarantee again.

**Cost.** After a rollback, one small request for each undone snapshot that the client had seen.

**Test.** `test_a_client_goes_back_no_further_than_the_newest_snapshot_that_stands` in `tests/client/test_lagging_nodes.py`, which failed without the fix.
