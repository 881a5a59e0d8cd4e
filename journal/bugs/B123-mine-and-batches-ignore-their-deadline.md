# B123: `mine` and batches ignored their deadline in several waits

**Found by** a model tester.

**How it showed.** `mine` gave its snapshot and its encoder 5 s in place of 60, and a batch always waited 5 s. Python's probe dropped `deadline_ms`, and its `mine` waited 62 s for a paused node. `mine` sent nothing while it waited or ran a subquery.

**Cause.** Those waits took a search's default. The stream's schema names the snapshots, so no note could be sent before planning.

**Fix.** `mine` waits by its own deadline, and a batch by the longest of its queries'. Python passes `deadline_ms` on, and waits that long for progress. Before it has a schema, `mine` sends the stream's first four bytes one at a time. An error after the first of them comes as a note.

**Cost.** A batch has no progress to show, so Python still gives a silent one 62 s.

**Tests.** The first three tests in `tests/test_long_waits.py`.

## Planning

At b7e88470, another model tester showed that `mine` still bound its filter without a deadline, and so in silence. Every query bound its subqueries so, and batches looked for their tables so. All three now stop at the deadline.
`test_a_filter_that_is_slow_to_bind_ends_at_the_deadline` fails without the fix.
