# W200: a lost name moved when it was kept again

**Found by** a model tester, at b7e88470.

**How it showed.** A restore lost the tag of a name with 600 rows. After the `keep` that `doctor` advises, the name answered with the head's 900.

**Cause.** `keep` looked for the name only among the table's refs.

**Fix.** A lost name gets its own snapshot back. Any other is refused until the name is released, also by `search --keep`.

**Cost.** A lost name whose snapshot has gone needs `--release` before it is used again.

**Test.** `test_a_lost_name_is_kept_again_only_on_its_own_snapshot` fails on the code before.
`test_a_tag_that_an_earlier_expiry_takes_is_reported_as_lost` used the name again at once, and now expects the refusal first.
