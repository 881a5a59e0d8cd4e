# H10: valid tables went offline

**Found by** three model testers, at release 0.3.0.

**How it showed.** A table that its own engine read was no longer indexed, or could not be loaded.

**Cause.** Libraries parsed strictly what lakepin does not need.

| Trigger | Fix |
|---|---|
| A slow transaction or clock, so that a log's times run backwards | When the metadata is read, each entry is moved back to the time of the next, at the latest. The last entry at or before any time stays the same, so `as_of` agrees with engines. The file is never written in that form |
| A column default in format 1 | The metadata is read as format 3, as it already was for format 2 |
| Two partition fields of one decimal or fixed type | Each use of a fixed Avro type gets a definition and a name of its own |
| Raw bytes in a footer's metadata | A footer that does not parse is read again with blank notes |
| A character that was cut | Its bytes read as U+FFFD, as Spark shows them |

Long texts after nulls had another cause. A scan sized each batch by the last one alone, up to 8,192 rows, and called a batch of over 1 GiB malformed. Strings and lists are now decoded
16 rows at a time, and a batch ends at 8 MiB. That costs a call for every 16 rows, which was not measured. Sixteen rows that together exceed 1 GiB are still refused.
`test_long_texts_after_nulls_are_indexed` in `tests/test_memory_bounds.py` shows it.

**Twins.** A footer's keys and its writer's name can hold raw bytes too. A manifest may also refer to a plain fixed type by name.

**Cost.** Such metadata and footers are parsed twice. Two keys that differ only in bytes that are not UTF-8 count as equal.

**Tests.** `tests/test_odd_tables.py`, and the unit tests in `metadata.rs` and `snapshot/avro.rs`.
