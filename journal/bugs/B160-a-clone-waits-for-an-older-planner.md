# B160: a clone gets no index beside an older indexer

**Found by** a model tester, at 3157ef9e.

**How it showed.** Production ran bfd5146d. In a clone at another address, the new `index create --index-location`, which the changelog prescribes, waited 90 s and exited with 2. It told the user to stop production's indexer.

**Cause.** `require_another_catalog` asks a planner of an older format, which never answers.

**Fix.** The question goes to the folder of the format that the state has. The planners of 0.4.0 and earlier answer none, so beside them the command says at once that it needs `--unwitnessed`.

**Cost.** None.

**Test.** `test_a_clone_asks_the_planner_of_the_earlier_format` in `tests/formats/test_old_indexers.py`.
