# H456: on billions of short vectors, some queries go through the whole table (open)

**Found by** [the run on four billion rows of 64 dimensions](../ten-billion-again.md#what-it-gave).

**How it shows.** Six of eight queries of the kind `vector-new`, and four of eight of `broad-filter`, took the closer look. Those kinds have new vectors, to which no row is very near. Each such query then ranked every segment up to six times, and scanned up to a million cells.
They took seconds, and at 60 queries a second 6.5% of the mix failed. Even at six a second of those kinds alone, half had no answer after 25 s. On a billion rows of 256 dimensions, 1.5% of the vector queries took the look before [H452](H452-one-freak-cell-costs-seconds.md).

**Cause.** It was not traced. The look began right after the first probes of the marks. A mark has one bit for each dimension, so among billions of short ones many agree with any probe by chance.
The likeliest cause is that the search takes those for witnesses, and finds no probe that would reach their like. The tests of the curve could also have failed.

**A fix** must tell chance from a real thing by the number of marks that were read. It changes what a search reads, so it needs the corpus and a tester.

**Test.** It has none. It is not known from what size on the look is taken.
