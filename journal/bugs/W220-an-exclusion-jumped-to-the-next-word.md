# W220: an exclusion without a token excluded the next word

**Found by** a model tester, at b7e88470.

**How it showed.** `cup -"???" slipped` gave the rows that lack `slipped`.

**Cause.** The parser dropped a word or phrase without a token, but kept the `-` or `NOT` before it.

**Fix.** Such a query is refused, since the index cannot tell which rows hold punctuation. So is one with punctuation between `NOT` and its word, which looks the same.

**Test.** `test_an_exclusion_of_punctuation_does_not_exclude_the_next_word`, which fails without the fix.
