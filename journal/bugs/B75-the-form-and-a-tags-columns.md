# B75: the page's form offered today's columns for a tag

**Found by** a model tester of the clients.

**How it showed.** After a move to a new model, choosing an older tag in the form was refused, and the form could not name the old column.

**Cause.** A node reported only the served version's index, and the page names its first columns in every request.

**Fix.** `GET /v1/tables/{table}?ref=TAG` describes a tag's columns and index, and the page builds its form from that. Leaving out the name would have searched the tag's default while the form showed another column.

**Cost.** One more request for each search of a tag on the page.

**Test.** `test_the_form_offers_the_columns_of_a_chosen_tag` in `tests/web/test_staying_true.py`.
