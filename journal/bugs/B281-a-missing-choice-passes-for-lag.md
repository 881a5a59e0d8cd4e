# B281: a missing choice about commits passes for a lagging index (open)

**Found by** [a model tester](../checking-the-consent.md), at ea7cf4a9.

**How it shows.** After an upgrade without `index commits on` or `off`, new indexers leave the table alone. If its guard cannot age out, nodes and `index status` say only that the index is behind. The indexers' log names the choice.

**Cause.** Those indexers do not upgrade the index, and so cannot leave their error in it.

**Test.** It has none yet.
