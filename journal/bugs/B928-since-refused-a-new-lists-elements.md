# B928: `since` refused the elements of a new list

**Found by** a model tester. Release 0.6.0 has it too.

**How it showed.** `tags[1] = 'a'` got 400 if the table had gained `tags` since the earlier snapshot.

**Cause.** The elements' column has the id of the list's element, to which no path of fields leads.

**Fix.** It is judged by its list.

**Test.** `test_the_elements_of_a_new_list_were_null` in `tests/changes/test_since_after_trouble.py`.
