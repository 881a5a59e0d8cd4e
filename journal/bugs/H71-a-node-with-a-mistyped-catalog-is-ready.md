# H71: a node with a mistyped catalog name is ready

**Found by** a model tester, on real processes.

**How it shows.** One of three nodes is started again with a wrong `--catalog-name`. It joins its peers and passes `/readyz`, but answers every query with 404 `not_found`, which clients do not retry. A rolling restart that waits for `/readyz` would so replace every node. The peers go on answering.

**Cause.** A SQL catalog's name is only a column of its rows, so any name gives an empty catalog, and a node without tables has nothing to wait for. Readiness does not ask whether peers serve tables that the node's own catalog lacks.

**Fix.** A starting node whose catalog is empty asks the watchers for their tables. It is not ready while its catalog has none of those, and `/readyz` says so.

**Test.** `tests/test_mistyped_catalog.py`.
