# W62: a tag of 0.1.0 changed its definition at a repair after the upgrade

**Found by** a model tester of the operator's tools.

**How it showed.** Under 0.1.0 a snapshot was tagged, the table was written to, and the index was altered. After the upgrade the tag still counted 100 rows. Once the index's folder was lost and built again, it counted 300.

**Cause.** Format 1 kept no retired definitions. The fix of [W36](W36-forgotten-definition-in-the-rebuild.md) took one from a rebuilt root only if a tag was bound to it, which needs the tag's snapshot to have been the head at the alter.
So the state seemed to have had one definition, and named no tag's.

**Fix.** Every forgotten definition is written down when one of its versions is rebuilt, and the tags are noted in the same write.

**Twins.** A tag that is set after the upgrade, on a snapshot of a forgotten definition, changed in the same way. That is why the fix does not ask whether the version has a tag.

**Cost.** One retired definition in the state and the record for each alter under 0.1.0. A root that is lost before the upgrade has rebuilt it still takes its definition with it, since nothing else holds that ([W68](W68-root-of-format-1-lost-before-the-rebuild.md)).

**Test.** `test_tags_keep_a_definition_that_format_1_forgot_when_the_folder_is_lost` in `tests/formats/test_earlier_tags.py`.
