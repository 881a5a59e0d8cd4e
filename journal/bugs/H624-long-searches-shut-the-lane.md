# H624: long searches shut the lane

**Found by** a model tester, in release 0.6.0.

**How it showed.** Four long searches can shut a node's heavy lane, and a light query can wait for a bulk one that finds the same keys.

It is open.
