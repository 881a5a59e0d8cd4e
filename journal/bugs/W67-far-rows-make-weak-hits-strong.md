# W67: distant, unrelated rows turned off the closer look

**Found by** a model tester, on a running node with default settings. Release 0.3.0 had it too.

**How it showed.** Frames of a conveyor each show a part. `like` one of them, in other episodes, had a recall@10 of 0.88 once a third of the table was another camera's frames, far away. Without those it had 1.0.

**Cause.** Hits are weak beyond a share of the distance between two random rows. The far rows multiplied that distance, so weak hits counted as strong and got no closer look.

**Fix.** Each ranked segment gives the distances of eight rows from the query, and the directory those of about a hundred groups. If a tenth lie at over twice the squared distance of the nearest tenth,
only the near ones count (`Spread::without_far_rows`). A table of one cone is judged as before.

| The index alone, with 60 queries | Before | After |
|---|---|---|
| Cosine: by segments, through the directory | 0.902, 0.963 | 0.998, 0.978 |
| L2, on another seed | 0.910, 0.953 | 0.998, 0.982 |

**Not covered.** A part of the table with under a tenth of the rows is still measured against the whole.
It did not show where the segments rank, in four tables of 0.8 to 1.65 million rows whose near part held an 11th to a 19th: no kind had under 0.998. With a third, the code before the fix had 0.92.
Those parts have at most 150,000 rows, and why they pass was not traced. Larger parts through the directory had at least 0.978, but their far frames showed no parts, and such tables pass without the fix too. So that case is still untested.

**Cost.** On tables of a few scenes or cones, more queries take the closer look. The queries above scan up to 1.8 times the cells. No count of cells changed for eight kinds of query on the reference table. A ranking compares eight more centroids a segment, and its reply has a new field.

**Test.** `test_frames_of_a_far_camera_do_not_make_weak_hits_strong` in `tests/test_hard_vectors.py` had 0.90 without the fix.
