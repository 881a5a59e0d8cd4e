# B219: the cursor of a page without hits protects no older snapshot (open)

**Found by** a model tester, at f4522167.

**How it shows.** A first page with `limit` 0 on an older snapshot has a `next_cursor`. An expiry ended that after 9 s, where 70 s are promised.

**Cause.** `Attempt::answer` asks for a pin only if the page has hits.

**Fix.** None has been tried. A pin for such a page would make every count on an older snapshot commit to the table, and take one of the few pins that real cursors need.
Leaving the cursor out would tell a client that there are no hits.

**Test.** `test_so_does_the_cursor_of_a_page_without_hits` is expected to fail.
