# W83: forked workers got each other's rows

**Found by** a model tester. A PyTorch `DataLoader` got another query's row 3 times in 400.

**Cause.** Children inherited the client's open connections, and each read whichever answer came next. The docs said to make a new client, and nothing enforced that. A client could not be pickled either.

**Fix.** Connections, locks and the turn among the nodes are each a `PerProcess`, which is made on first use under each process id and is left out of a pickle. A lock that another thread held at the fork would otherwise stay held for ever.
A child keeps the token and the snapshots that were seen, so it never gets an older one than its parent had.

**Tests.** `tests/client/test_processes.py`.
