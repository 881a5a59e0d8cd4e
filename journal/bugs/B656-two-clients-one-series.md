# B656: two clients one series

**Found by** a model tester, in release 0.6.0.

**How it showed.** Two clients' names can give one series in the metrics.

**Cause.** The exporter takes two backslashes for one that is escaped already, so `a\b` and `a\\b` gave one name. Prometheus then dropped one client's count.

**Fix.** Backslashes are doubled before the exporter sees a client's name.

**Test.** `test_names_that_differ_by_a_backslash_are_two_series` in `tests/test_metrics.py`.
