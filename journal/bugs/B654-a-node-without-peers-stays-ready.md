# B654: a node without peers stays ready

**Found by** a model tester, in release 0.6.0.

**How it showed.** A node that alone is cut off from its peers stays ready.

It is open.
