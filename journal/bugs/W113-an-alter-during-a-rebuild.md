# W113: a takeover counts although it never served, or is undone although it did

**Found by** reading the fix of [W107](W107-a-called-off-alter-defines-a-tag.md), and then shown on real processes.

**How it shows.**

- The planner dies while an alter takes over, a snapshot is kept, and the alter is then called off. The tag keeps the definition that never served.
- The index's folder is lost, and its state is written again from a record that is older than a takeover. The snapshot of that takeover gets the older definition. A second alter during the rebuild was thought to be needed, but is not.

**Cause.** A takeover was noted before its version was published, and nothing said afterwards whether that had happened.

**Fix.** A takeover is announced before the publication and confirmed after it. A state from before the last confirmed one counts as lost. See [definitions](../definitions.md).

**Tests.** `test_an_alter_that_was_called_off_defines_no_later_tag`, `test_a_record_from_before_a_takeover_does_not_undo_it` and `a_takeover_that_was_cut_short_defines_no_later_snapshot`.
