# W751: a batch wrote hits in place of its groups

**Found by** a model tester, in release 0.6.0.

**How it showed.** `search --batch --group-by --aggregate -o FILE` wrote ten hits a query and no group, and ended with 0. With `--limit 0` the file was empty.

**Cause.** The command branched off to the batch before it decided whether groups are the output.

**Fix.** One function decides that for a query and for a batch. Each group gets its query's number as `_query`. A batch that mixes queries for groups and for hits is refused, unless its format is `json`.

**Cost.** The groups are held until the batch ends, since one sum beyond 64 bits changes the type of its column. A script that wants hits beside groups must give `--limit` or `--select`, as for one query.

**Test.** `test_a_batch_writes_each_querys_groups` in `tests/test_aggregates.py`.
