# H627: growth moves old segments

**Found by** a model tester, in release 0.6.0.

**How it showed.** Deleting half of the rows, or doubling them, moves up to a tenth of the index between nodes.

It is open.
