# W605: edges on doubles

**Found by** a model tester, in release 0.6.0.

**How it showed.** Windows and `within` can lose an edge frame on doubles.

It is open.
