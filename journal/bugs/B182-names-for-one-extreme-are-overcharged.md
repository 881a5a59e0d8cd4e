# B182: Names for one extreme are overcharged

**Found by** a model tester, at 163d7f14. H130's fix caused it.

**How it shows.** Two names for `min` of an integer, grouped by a long text, got 413.

**Cause.** `json_bytes` multiplies all texts, keys too, by the most names of any extreme.

**Fix.** A key's text is charged once, and a total's as often as that total is named. It costs nothing.

**Test.** `test_many_names_for_a_number_do_not_multiply_the_keys`, which fails on the earlier build. The tester's script passes, and so do H130's script and test.
