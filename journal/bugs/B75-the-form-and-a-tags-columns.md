# B75: the page's form offers today's columns for a tag (open)

**Found by** a model tester of the clients.

**How it showed.** After a move to a new model, choosing an older tag in the form was refused, and the form could not name the old column.

**Cause.** A node reports only the served version's index, and the page names its first columns in every request.

**Fix.** None was built. Leaving out the name would search the tag's default while the form and the scores' label show another column and metric. The page needs a route that describes a tag's index. Links hold their own columns since W75.

**Cost.** None.

**Test.** `test_the_form_offers_the_columns_of_a_chosen_tag` in `tests/web/test_staying_true.py` is expected to fail.
