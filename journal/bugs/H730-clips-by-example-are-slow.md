# H730: clips by example are slow

**Found by** timing the fix of [W600](W600-clips-by-example-stop-early.md), which stays, since the quicker rule gave wrong answers.

**How it shows.** On 10M rows they take 9 to 400 times the CPU time of release 0.6.0. [The design's entry](../clips-by-example.md#the-cost) has the figures.

**Cause.** The proof needs a deep search for each row of the example, and each is made by itself. One pass over the cells for all rows should gain most.

It is open, and has no test yet.
