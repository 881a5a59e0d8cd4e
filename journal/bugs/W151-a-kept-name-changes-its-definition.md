# W151: a kept name changed its definition when the index was moved

**Found by** a model tester, at bfd5146d.

**How it showed.** After a drop and a create with other words, a kept name on the head counted 300 rows for 100. Separately, a restored `_lakepin` of 0.4.0 served the definition from before a later alter.

**Cause.** A mark that matched no definition counted as no mark. A state of an earlier format skipped the test against the generation of the last takeover.

**Fix.** Such a name is refused until `keep` is run again, and so is a name with 0.4.0's mark and no note on the index's first snapshot. A state of an earlier format that predates the last takeover counts as lost.

**Cost.** After moving an index, a name on the head must be kept again, even if the definition is the same.

**Test.** `a_name_that_was_kept_with_another_index_is_refused_until_it_is_kept_again`. The restored folder of 0.4.0 has only the tester's script.
