# B45: a kept name on the head refused a decimal whose scale had grown (fixed for tags, open for `exact`)

**What users can still meet.** After PyIceberg changes a decimal's scale, `exact`, `as_of`, branches and later tags refuse to filter the head by that column, until shortly after the next commit of data. So they refuse a dropped column after a rollback to a snapshot that had no version yet. An export that is kept in that time cannot be repeated after that commit. Tags that were set earlier are served.

**Found by** a model tester.

**How it showed.** After `keep`, PyIceberg changed a decimal(9,2) to (12,4) and wrote nothing. A filter by it on `ref`, and `--repeat`, got 400 "not a filter column" until shortly after the next commit of data. No row was wrong.

**Cause.** A segment holds a column's values as one schema reads them. The head's version is built again for the new schema, and the tag shared that version. The indexers replace such a version only once its snapshot is no longer the head.

**Fix.** When the head gets a version that lacks a column of its snapshot, its tags stay bound to the version that they had.

**Still open.** `exact`, `as_of`, branches, and tags that are set after the change get the head's version. It is also the one that a cursor, a batch or a repeat of a plain query finds by the snapshot's id, so the id cannot simply name the other.
The head would need two versions, chosen by a query's reading, and one of them may have to be built from nothing. That was judged too much for a refusal that the next commit ends.
A model tester then showed that the same lack is worse for an export that is kept after the change. The next commit has its version built again with the snapshot's schema, and `--repeat` is refused for good. Keeping that version instead would refuse the column on the tag for good.

**What a fix needs.** It is possible, but has not been tried. The backfill can build the second version, and `add_entry` would store it among the kept ones. But an entry does not say that its version lacks a column, so `release_kept` cannot tell which to spare without a new field.
Searches, batches, their resumption, `mine`, side tables and a cursor's successor each pin by themselves, and would all have to choose by the reading.
A node also answers `exact` for the head from its served version without asking anyone, and remembers one version for each id in case the catalog fails.
Rescaling at query time would need no second version, but every constant, key and sum would have to be converted, and one that is missed gives a wrong answer. It was not built either.

**Cost.** The earlier version's files stay until the snapshot is no longer the head.

**Tests.** `test_a_kept_head_is_filtered_by_a_decimal_whose_scale_has_grown` in `tests/test_odd_tables.py`. `test_the_named_head_is_filtered_by_a_decimal_whose_scale_has_grown`, `test_a_head_that_a_rollback_brings_back_is_searched_by_its_dropped_column` and `test_an_answer_that_was_kept_after_a_scale_grew_can_be_repeated` are expected to fail.
