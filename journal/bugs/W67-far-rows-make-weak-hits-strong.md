# W67: distant, unrelated rows turned off the closer look

**Found by** a model tester, on a running node with default settings. Release 0.3.0 had it too.

**How it showed.** Frames of a conveyor each show a part. `like` one of them, in other episodes, had a recall@10 of 0.88 once a third of the table was another camera's frames, far away. Without those it had 1.0.

**Cause.** Hits are weak beyond a share of the distance between two random rows. The far rows multiplied that distance, so weak hits counted as strong and got no closer look.

**The first fix** left out the rows at over twice the squared distance of the nearest tenth, if a tenth lay that far.

| The index alone, with 60 queries | Before | After |
|---|---|---|
| Cosine: by segments, through the directory | 0.902, 0.963 | 0.998, 0.978 |
| L2, on another seed | 0.910, 0.953 | 0.998, 0.982 |

Another model tester got past both of its steps. A second camera at 1.7 times the squared distance gave 0.83, and 13 cameras gave 0.915 with `distinct_by`.

**Fix.** Each ranked segment gives the distances of 32 rows from the query, and the directory those of about a hundred groups. Hits are measured against a mean of these, in which a row's weight falls with the sixth power of its squared distance
(`Spread::without_far_rows`). So no distance is a step. The nearest fiftieth all count as the last of them, or a single sample from the example's own episode would decide. Those two tables now have 0.998 or more.

**Still open.** A part of the table with under about a fiftieth of the rows is still measured against rows beyond it. No table was built to show that: the smallest part that has missed had 146,000 rows, so it would need over 7M.
By the same arithmetic, a dozen cameras at 1.5 times the squared distance still raise the spread by a quarter. `nor_do_a_hundred_cameras` in `crates/segment/src/vector/moments.rs` is expected to fail.
A fixed number of rows in place of the share would close the gap. But on a large table that number lies within the query's own scene, and nearly every query would take the closer look.

**Cost.** On tables of a few scenes or cones, more queries take the closer look. The queries above scan up to 1.8 times the cells. [W74](W74-a-filter-turned-off-the-closer-look.md) has the cost on the reference table. A ranking compares 32 more centroids a segment, and its reply has a new field.

**Test.** `test_frames_of_a_far_camera_do_not_make_weak_hits_strong` in `tests/test_hard_vectors.py` had 0.90 without the fix. `test_a_second_camera_that_is_not_very_far` in `tests/test_weak_hits.py` had 0.947 with the first fix.
