# B182: Names for one extreme are overcharged (open)

**Found by** a model tester, at 163d7f14. H130's fix caused it.

**How it shows.** Two names for `min` of an integer, grouped by a long text, got 413.

**Cause.** `json_bytes` multiplies all texts, keys too, by the most names of any extreme.

**Next step.** No fix was tried yet. Charge each total by its own names.

**Test.** `test_many_names_for_a_number_do_not_multiply_the_keys` is expected to fail.
