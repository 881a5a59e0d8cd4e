# H39: a planner that could not commit kept the lease

**Found by** a model that tested the core under faults.

**How it showed.** Only the planner's commits to a REST catalog failed. From second 57 on, every query was refused, beside an idle and healthy indexer. When its reads of data files hung instead, queries were refused from second 57 to 108.

**Cause.** A version waits for its tags without limit, and only reads of the catalog counted towards a planner's fitness. Stepping down took five failures, however long each was, and the same indexer took the lease back after 250 ms.

**Fix.** A planner whose commits have got no verdict for 20 s is unfit while the index is behind. It goes on trying, but lets its lease run out, so a lone indexer loses nothing.
Failures that have lasted 15 s count like five, and a planner that steps down leaves the lease alone for 2 s.

**Twin.** The test's single hung read did not fail for 75 s. Each hedge that timed out was replaced by another, and only the latest one's failure counted. A failed try now ends the hedging.

**Cost.** A lone indexer resumes up to 2 s later after it has stepped down. While nobody can commit, the planning changes hands about every 20 s.

**Test.** `tests/changes/test_unfit_planners.py`.
