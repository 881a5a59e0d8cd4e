# W145: open

**Found by** a model tester, at bfd5146d.

**How it shows.** After a failover of REST or Hive, nodes serve deleted rows as fresh for minutes. So does a node that trusts peers on the old catalog (W25, W27).

**Test.** No test is expected to fail for this yet.
