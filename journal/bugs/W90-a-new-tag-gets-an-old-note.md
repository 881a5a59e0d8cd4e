# W90: an engine's tag gets the definition of a released one (open)

**Found by** a model tester, in random histories on real processes. Release 0.4.0 gives the right answer.

**How it shows.** A user keeps the head as `paper`, releases it, turns stemming on, and tags the same head as `paper` with an engine. The new tag is searched without stemming, and counts one row for `towels` where the head counts two.
The same happens if only a clone of the catalog at another address has ever kept that name.

**Cause.** A note outlives its tag, so that a restore can bring both back. Only `keep` replaces it.

**Test.** `test_an_engines_tag_after_an_alter_has_the_new_definition`.
