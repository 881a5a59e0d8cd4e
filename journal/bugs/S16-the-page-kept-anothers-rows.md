# S16: the web page kept the previous user's rows

**Found by** a model tester.

**How it showed.** A token expired, and another user pasted theirs in the same tab. The earlier rows stayed on show, and Back brought more, of a table that this user may not search.

**Cause.** The page remembers its last 20 results, and did not tie them to the token.

**Fix.** When the token changes, the page forgets them and hides the one on show. That comes back if an empty search of its table passes with the new token, so a user who only renews a token keeps their pages and unsent text.
The same check runs when the browser brings the page back from its own cache after a sign-in.

**Cost.** After a new token, Back searches again.

**Test.** `test_another_token_sees_no_rows_that_it_may_not_search` in `tests/web/test_staying_true.py`.
