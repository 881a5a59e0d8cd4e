# B159: a refused `--keep` leaves a tag

**Found by** a model tester.

**How it showed.** `search --keep` exited with 2 after it had tagged the searched table, if the labels' table took no commits, or if `--facets` or `--limit` was wrong.

**Cause.** The check before the first tag asked only whether each name was free. The trial query asks for no rows and no counts, so a node does not see those flags until the tags are set.

**Fix.** The check also demands the consent to commit to each table. That costs one more read of each index's registry and state.

A second trial has the counts and the limit, with a filter that no row passes. That costs one more cheap query. A refusal that only the rows show, such as for too many facet values, still comes after the tags.

**Tests.** `test_keep_leaves_no_tag_if_the_labels_take_no_commits` and `test_keep_leaves_no_tag_if_its_counts_or_its_limit_are_refused`.
