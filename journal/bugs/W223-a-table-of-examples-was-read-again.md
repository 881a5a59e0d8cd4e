# W223: Python read a table of examples anew for each request

**Found by** a model tester, at f4522167.

**How it showed.** A batch with a stream of Arrow as `unlike` gave the counter-examples to its first query only. With a DuckDB sample as `like`, an export and a mined set recorded other examples than they had searched.

**Cause.** The table was turned into filters wherever a request or a record was made.

**Fix.** Each call reads its tables once, at its start, in `all_fixed`. Queries of a batch that name the same table share that reading.

**Twins.** The pages of `pages` and `export` had the fault too, and the tables of `side_snapshots` go through the same function. A picture's file is still read for each page, and a cursor is refused if the picture has changed.

**Tests.** The four of `tests/client/test_tables_of_examples.py` fail without the fix.
