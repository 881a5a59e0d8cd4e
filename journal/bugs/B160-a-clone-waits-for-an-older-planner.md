# B160: a clone gets no index beside an older indexer

**Found by** a model tester, at 3157ef9e.

**How it showed.** Production ran bfd5146d. In a clone at another address, the new `index create --index-location`, which the changelog prescribes, waited 90 s and exited with 2. It told the user to stop production's indexer.

**Cause.** `require_another_catalog` asks a planner of an older format, which never answers.

**Fix.** It is open, and no fix has been tried. The create succeeds if production runs the new release.

**Test.** It has none.
