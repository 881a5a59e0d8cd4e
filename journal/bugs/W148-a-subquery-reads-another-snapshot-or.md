# W148: a subquery read another snapshot or schema than it should

**Found by** a model tester.

**How it showed.** One query's `side_snapshots` spread to its whole batch, with its failure. In a batch or `mine` with a `reading`, a subquery of the searched table had another schema than its query. A mined set's request on a newer snapshot kept the old one for such a subquery. A third page read newer labels if the second had no subquery. The web page mixed snapshots too, which had been fixed before this entry.

**Cause.** Sides were pinned by table name alone, too early, and each page wrote only the sides that it had read into its cursor.

**Fix.** A batch pins each distinct choice of its queries once, for those that make it, and its `resume` lists them apart. The side of the searched table is taken from the query each time, with its schema and its kept name. Records leave that side out, and a flag that replaces the snapshot drops it from earlier records. A cursor carries every side that was pinned.

**Cost.** Queries of one batch that choose different snapshots of a table now get them, where all but the first were refused. Each counts against the limit of 16.

**Tests.** `test_every_interface_reads_what_is_chosen` runs 15 ways to ask against 8 ways to choose. It and the tests for each case are in `tests/test_snapshots_read.py`.
