# W604: a tag read as a time

**Found by** a model tester, in release 0.6.0.

**How it showed.** `--since` reads a tag that is named like a day or a number as a time or an id.

It is open.
