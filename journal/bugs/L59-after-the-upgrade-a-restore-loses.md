# L59: open

**Found by** a model tester, at bfd5146d.

**How it shows.** After the upgrade, a restore loses the index, or a lost registry undoes an alter or lets a copy take the index. 0.3.0's `create` can replace an index.

**Test.** No test is expected to fail for this yet.
