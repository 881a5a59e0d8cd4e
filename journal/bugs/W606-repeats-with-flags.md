# W606: repeats with flags

**Found by** a model tester, in release 0.6.0.

**How it showed.** `mine --repeat` with `--join` can give other rows, and `--window-before` drops the file's `after`.

It is open.
