# B28: an export that was kept between two changes of the schema could not be repeated

**Found by** a model that tested the clients.

**How it showed.** A column was added, an export was kept, and another column was added before the next write. `--repeat` was refused for good.

**Cause.** A version can be read with its snapshot's schema and with one later schema. The head's next version replaced it, for its tags too.

**Fix.** When the head's version is replaced by one of a third schema, its tags stay bound to it, as they do at an alter.

**What is left.** If both versions of that snapshot must later be repaired, they can become one, and the repeat is refused with the reason.

**Cost.** Such a tag holds one more version, which mostly shares its segments.

**Test.** `test_a_tag_can_be_read_with_the_schema_of_its_time_after_another_change` in `tests/changes/test_kept_readings.py`.
