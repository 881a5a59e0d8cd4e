# W18: the recipes missed duplicates, and chose another default column

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** After a new model was adopted, no duplicates were found. Zero vectors under `l2` were missed, and one NaN failed the run. With a second vector column, that one became the default in place of the new model's.

**Cause.** The recipes assumed what the index holds: its first column, its metric and its other columns.

**Fix.** They ask the index. The search names the column that the vectors were read from, and the adoption lists the new column first.

**Twins.** A filter with `now()` meant another time in each query, and now has the first page's. A row without a `frame_id` failed the run, and is now left alone.

**Cost.** One request for the status.

**Tests.** `test_duplicates_among_zero_and_broken_vectors` in `tests/client/test_recipes.py`.
