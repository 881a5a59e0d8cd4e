# H631: commits off gives 404

**Found by** a model tester, in release 0.6.0.

**How it showed.** `index commits off`, or a restore across that choice, gives nodes with a login of their own a lasting 404.

It is open.
