# W607: the pages csv

**Found by** a model tester, in release 0.6.0.

**How it showed.** The web page's CSV loses the ends of clips, and alters joined decimals and bytes.

It is open.
