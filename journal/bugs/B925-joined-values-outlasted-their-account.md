# B925: joined values stayed on show for another account

**Found by** a model tester, at 79f52bf0. Release 0.6.0 has it too.

**How it showed.** After another token was entered in a tab, the page kept a result whose joined table that account may not read.

**Cause.** It checked only the searched table.

**Fix.** It checks each table that the result has read.

**Test.** `test_another_token_sees_no_joined_values_that_it_may_not_search` in `tests/web/test_staying_true.py`.
