# H635: since compares the whole table

**Found by** a model tester, in release 0.6.0.

**How it showed.** After an alter or a large merge, `since` compares the whole table, and followers can end with `too_large`.

It is open.
