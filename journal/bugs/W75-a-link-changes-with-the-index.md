# W75: a copied link showed other hits after an alter or a rename

**Found by** a model tester of the clients.

**How it showed.** A link to a kept tag ranked by another column after `index alter --remove`, or was refused after a rename or a new filter column.

**Cause.** A link left the searched columns to the defaults of the day on which it was opened. The page also named hits by today's filter columns, and a refusal of that count failed the result.

**Fix.** A link holds the index's vector and text columns of its day, and the answer's `reading`. The page takes those for the table's, through clicks, and through searches from the form while that tag is chosen. A key whose count is refused is no key. Holding the whole schema too would show renamed columns, but makes a link as long as the table is wide.

**Cost.** Links are a few hundred characters longer. One without a tag is refused after a change of its metric, where it showed other hits. Links that were copied earlier work as before.

**Test.** `test_a_link_to_a_tag_outlasts_changes_of_the_index` and `test_a_link_without_a_tag_is_refused_where_it_would_show_other_hits` in `tests/web/test_staying_true.py`.
