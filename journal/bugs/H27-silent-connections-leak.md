# H27: silent PostgreSQL connections leaked from the pool

**Found by** a model tester, with a relay that let connections go silent, as in a failover.

**How it showed.** After five to seven such faults a node never read the catalog again. With [one connection for reads](H26-connections-and-turns-add-up.md), one fault could have done it.

**Cause.** `sqlx` pings a connection on its way back to the pool, with no time limit, and the connection keeps its place meanwhile.

**Fix.** Every connection goes back under a limit of 2 s, also when its caller has given up. That of a locked retry is closed instead, which has a limit too.

**Cost.** A locked retry opens a new connection for the next commit.

**Test.** `test_a_connection_that_goes_silent_between_statements_is_replaced` in `tests/catalogs/test_addresses.py`.
