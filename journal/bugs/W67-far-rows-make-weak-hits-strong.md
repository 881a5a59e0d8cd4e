# W67: distant, unrelated rows turned off the closer look

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester, on a running node with default settings. Release 0.3.0 had it too.

**How it showed.** Frames of a conveyor each show a part. `like` one of them, in other episodes, had a recall@10 of 0.88 once a third of the table was another camera's frames, far away. Without those it had 1.0.

**Cause.** Hits are weak beyond a share of the distance between two random rows. The far rows multiplied that distance, so weak hits counted as strong and got no closer look.

**The first fix** left out the rows at over twice the squared distance of the nearest tenth, if a tenth lay that far.

| The index alone, with 60 queries | Before | After |
|---|---|---|
| Cosine: by segments, through the directory | 0.902, 0.963 | 0.998, 0.978 |
| L2, on another seed | 0.910, 0.953 | 0.998, 0.982 |

Another model tester got past both of its steps. A second camera at 1.7 times the squared distance gave 0.83, and 13 cameras gave 0.915 with `distinct_by`.

**The second fix.** Each ranked segment gives the distances of 32 rows from the query, and the directory those of about a hundred groups. Hits are measured against a mean of these, in which a row's weight falls with the sixth power of its squared distance
(`Spread::without_far_rows`). So no distance is a step. The nearest fiftieth all count as the last of them, or a single sample from the example's own episode would decide. Those two tables now have 0.998 or more.

A part of the table with under about a fiftieth of the rows was still measured against rows beyond it. A fixed number of rows in place of that share would have sent nearly every query through the table.

**Fix.** No search asks whether its hits are weak. Each one [probes the marks](../searching-by-marks.md), or takes the closer look where there are none. Neither depends on the distance between random rows.
On a hundred cameras at 10M rows, twelve kinds of 40 queries had 0.997 or more (`corpus cameras-100 --rows 10000000`).

**Tests.** `test_frames_of_a_far_camera_do_not_make_weak_hits_strong` in `tests/test_hard_vectors.py` had 0.90 without any fix. `test_a_second_camera_that_is_not_very_far` in `tests/test_weak_hits.py` had 0.947 with the first.
`test_one_camera_of_a_hundred_is_searched_by_its_marks` there, and `hits_that_share_only_an_object` in `crates/corpus`, hold a hundred cameras.
