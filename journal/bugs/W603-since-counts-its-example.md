# W603: `since` counted the example as an earlier match

**Found by** a model tester, in release 0.6.0.

**How it showed.** With `like` and a key that rows share, such as the episode, the example's key was never new, although the query had no hit with it before.

**Cause.** The earlier snapshot got the filter, the words and the distance, but did not leave out the examples. The oracle of the random test made the same mistake.

**Fix.** The examples are left out there too, with or without `max_distance`. Each is the example's own row if the earlier version has its segment, and else the one row that its filter picks there.
If that version does not index a column of such a filter, the query is refused.

A second tester named the example by its address, which names nothing before a compaction. Once a merge had also changed its segment, the bug was back. Such an example is now known by its key and its vector.
If a new example is a copy of the only earlier row with that key and vector, that row is taken for it, and the key is given as new.

**Cost.** One more round of calls for a query with examples, two if an example's segment is new, and a few more if it is then named by its address.

**Test.** `test_an_example_was_no_match` in `tests/test_since.py`, and the corrected oracle there.
