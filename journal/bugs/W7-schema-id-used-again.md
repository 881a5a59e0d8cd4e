# W7: a schema id or a field id that was used again served the lost columns

**Found by** three model testers, on release 0.3.0.

**How it showed.** After an expiry that removed unused schemas, or a restore of the catalog, the next schema got a used id. Nodes went on serving a dropped column as `current`, a new column matched a lost one's default, and a repeat gave another column's values.

**Cause.** The planner, the state, the nodes' proof of freshness and a `reading` all compared schemas by id. And a field above the version's `last_column_id` counted as null in its segments, although a restore lowers that number.

**Fix.** The planner compares the fields. A version's entry and a node's view of the head carry a digest of the fields and the name mapping, and so does a `reading`. `last_column_id` never falls while old segments remain, so a field id that
comes back has the table indexed again. `verify` reports a version whose schema differs from the table's of that id.

**Twins.** The token that resumes a batch holds a reading, and has the digest too. A request that names only a schema's id, as an export of an earlier release does, is still matched by that id.

**Cost.** Format 4, peer protocol 3, and a further field in each answer's `reading`.

**Tests.** Three tests of `tests/changes/test_lookalikes.py`, whose names speak of ids.
