# W153: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A very wide window is out of order. Nanoseconds before 1970 round unlike DuckDB's. One snapshot's sum is both 0 and 1.

**Test.** No test is expected to fail for this yet.
