# L41: hits that were saved to another table swapped their columns

**Found by** model testers.

**How it showed.** PyIceberg stored the hit `(12, 1234, "the cup slipped")` as `(1234, 12, null)`, without a warning.

**Cause.** Arrow answers, and so both clients' exports, carried the searched table's `PARQUET:field_id` at every depth. PyIceberg goes by the ids if every field has one, and in another table they name other columns.

**Fix.** A projection's Arrow schema has no ids. Every row that lakepin reads gets its schema there, so no route has ids to pass on. Removing them where an answer is encoded would have left each new route to remember it.

**Tests.** `tests/client/test_saved_hits.py`.
