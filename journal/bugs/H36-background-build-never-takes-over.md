# H36: an altered or rebuilt index never took over

**Found by** reading the code, and shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a steady writer whose commits each took over 5 s to index, an alter stayed pending for ever. So would the [rebuild](W5-upgrade-keeps-wrong-rows.md) of an old index | The new index took over only after catching up with the head within 5 s | It also takes over after three rounds that were hardly quicker than the one before. Its work then has the highest priority |
| An old index kept its wrong rows while an alter could not be built | The pending definition always went first | One with a recorded error waits for the rebuild, and is then tried again |

A limit of 30 s on the last round was tried, to keep the index fresh. Rounds at the lowest priority can grow past any limit, so the index again never took over.

**Cost.** After such a handover, new rows wait until the commits of the last round are indexed, and queries are refused if that takes over a minute.

**Tests.** `test_an_altered_index_takes_over_although_each_commit_is_slow_to_index` in `tests/changes/test_index_life.py`, and
`test_an_alter_that_cannot_be_built_is_reported_and_can_be_called_off` in `tests/formats/test_wrong_indexes.py`.
