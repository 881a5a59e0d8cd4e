# B28: an export that was kept between two changes of the schema could not be repeated

**Found by** a model that tested the clients.

**How it showed.** A column was added, an export was kept, and another column was added before the next write. `--repeat` was refused for good.

**Cause.** A version can be read with its snapshot's schema and with one later schema. The head's next version replaced it, for its tags too.

**Fix.** When the head's version is replaced by one of a third schema, its tags stay bound to it, as they do at an alter.

A model that tested this fix found that a repair made the two versions one again. A repaired version now replaces only those of its own schema.

**Cost.** Such a tag holds one more version, which mostly shares its segments. A second export under the same name, after the schema has changed again, is refused, as it is after an alter.

**Test.** `test_each_tag_can_be_read_with_the_schema_of_its_time` in `tests/changes/test_kept_readings.py`.
