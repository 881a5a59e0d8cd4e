# W68: a root of 0.1.0 that was lost before the rebuild took its definition along

**Found by** the author of the fix of W62.

**How it showed.** A tag from before an alter under 0.1.0 was answered by the present definition.

**Cause.** Format 1 kept an earlier definition only in the roots of its versions, and in metadata files that the table may have deleted. A lost root was built again with the present one.

**Fix.** The version's entry names its definition's id. [The migration](../migration.md) looks for that in the roots of that definition, and then in the earlier metadata files.
If nothing holds it, the tag's note says that it is unknown. Queries on the tag get `not_found`, until `keep` with its name and snapshot gives it today's definition. A snapshot without a tag gets the oldest known one.

**Twin.** A repair of a snapshot's later version also took the place of a forgotten one to which a tag was bound. A bound version is now replaced only by one of its own definition.

**The part that stayed open in 0.4.0.** If the entry is lost too, the snapshot looks like one that was skipped, and format 1 does not say when the alter came. A refusal would have been for good, since nothing could lift it.
Now `keep` can. So on an altered index, a tag without an entry is noted as unknown, unless an older snapshot has a version of a known definition.

**Cost.** A tag on a snapshot that was skipped just after such an alter needs that `keep` too.

**Tests.** `test_a_tag_keeps_its_definition_when_its_root_of_format_1_is_lost` and the next two in `tests/formats/test_earlier_tags.py`.
