# H84: one unreadable table kept nodes unready, and a failed mount made one ready

**Found by** model testers, at bfd5146d.

**How it showed.** After the store refused one table or lost its folder, a restarted node that was no watcher never became ready. A new node that alone could not read an index was ready for about 4 s, and failed queries that its peers answered.

**Cause.** Neither case asked whether the trouble was the node's own. It waited for every table that its peers had once opened, and took every failed mount for a table with nothing to serve.

**Fix.** For a table that it cannot open, a starting node asks the watchers to open it afresh and to read its metadata file, and does without it if none can. It goes on trying. A node that has opened nothing and lacks the catalog still waits. A failed mount is excused only after the store's probe has found that the node is not cut off, and the mount has failed once more.

**Cost.** The peers have a new call, `Opens`. While a node alone cannot open a table, each watcher reads that table once more about every 2 s. A table that no node can mount delays a start by the probes, which take up to 12 s.

**Test.** `tests/test_readiness.py`.
