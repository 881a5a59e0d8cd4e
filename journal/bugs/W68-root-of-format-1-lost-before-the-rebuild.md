# W68: a root of 0.1.0 that was lost before the rebuild took its definition along (partly open)

**Found by** the author of the fix of W62.

**How it showed.** A tag from before an alter under 0.1.0 was answered by the present definition.

**Cause.** Format 1 kept an earlier definition only in the roots of its versions, and in metadata files that the table may have deleted. A lost root was built again with the present one.

**Fix.** The version's entry names its definition's id. The repair looks for that in the metadata files from the snapshot's time on, and then in the other roots of that definition.
If nothing holds it and a tag keeps the version, it is not repaired, and the indexer logs why. A snapshot without a tag gets the present definition, as before.

**Twin.** A repair of a snapshot's later version also took the place of a forgotten one to which a tag was bound. A bound version is now replaced only by one of its own definition.

**Still open.** If the chunk of the log with the entry is lost too, the snapshot looks like one that was skipped, and format 1 does not say when the alter came. Refusing every such tag would also refuse those from after the alter, for good.
The metadata files could give the entry back, but the tags would have to wait for that search before any is noted. That was not tried.

**Cost.** A refused tag keeps `rebuilding` in the status until it is released or its root is put back, and the indexer looks again each minute.

**Tests.** `test_a_tag_keeps_its_definition_when_its_root_of_format_1_is_lost` and the next two in `tests/formats/test_earlier_tags.py`. The last shows what is open. The first had an archive in which nothing held the definition, which is now the second's case.
