# W924: a click on a facet narrowed only half of an `OR`

**Found by** a model tester, at 79f52bf0. Release 0.6.0 has it too.

**How it showed.** After the filter `ep=1or ep=2`, a value that counted 7 rows showed 13.

**Cause.** The page put a filter in parentheses only if `or` stood between word boundaries, and a digit is none.

**Fix.** It does so whenever a word ends in `or`. Needless parentheses do no harm.

**Test.** `test_a_facet_narrows_both_halves_of_an_or_without_spaces` in `tests/web/test_page.py`.
