# H85: a backlog of upserts took memory without a bound

**Found by** a model tester, at bfd5146d.

**How it showed.** After 25 missed upserts of 400,000 rows, an indexer with `--memory 512MiB` took 2.4 GiB.

**Cause.** The search for deleted keys held all keys of a transition, their values, and several copies of every row that had one.

**Fix.** The keys are sorted by their hashes, in the temporary folder if they are many. They are then looked up a part at a time, and the rows that are found are resolved in lots.
The searches of one line of versions share the room for two parts. The values are read again in the rare case that their ranges are needed.

A leap by the bytes of the deletes would not have bounded one large file, and each of its steps would have read all runs. A part reads only its own stretch of each.
Where it has more keys than that stretch has entries, the entries are looked up among the keys. Otherwise the time would grow with the keys times the runs, and ten times the tester's backlog was not served in 18 minutes.

**Cost.** A backlog needs 16 bytes in `TMPDIR` for each deleted key. The tester's script now peaks at 309 MiB. With 250 commits and a longer wait it peaked at 531 MiB, and was served within six minutes by a debug build.

**Test.** `test_a_backlog_of_upserts_takes_no_more_memory_than_one` in `tests/test_backlog.py`.
