# B91: a snapshot that was just kept refused a decimal whose scale then grew

**Found by** `test_a_kept_head_is_filtered_by_a_decimal_whose_scale_has_grown`, once, on a busy machine. Twelve further runs passed.

**How it showed.** A quarter of a second after the version with the new schema was published, a search of the tag got `bad_request`: the column was no filter column.

**Cause.** The planner notes in the registry that the tag needs its old version, and then publishes the new one. A node read the registry with the state only if the definition had changed.
Until its next read it therefore had the new state and the old note, and gave the tag the new version. After a rollback that could also give an engine's new tag the wrong definition for a moment.
The failed run was not kept, so it is by reading that it had this cause.

**Fix.** A node also reads the registry when the schema or the tags' own versions have changed.

**Test.** `a_node_that_learns_of_a_tags_own_version_also_learns_its_note`.
