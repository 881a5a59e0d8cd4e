# B656: two clients one series

**Found by** a model tester, in release 0.6.0.

**How it showed.** Two clients' names can give one series in the metrics.

It is open.
