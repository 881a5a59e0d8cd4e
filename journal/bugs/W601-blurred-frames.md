# W601: recall was 0.85 to 0.93 where a few frames are blurred

**Found by** a model tester, in release 0.6.0.

**How it showed.** In one episode in fifty, blur takes a dozen frames up to half of the way to the table's mean. Searches among other scenes, or for one hit a scene, missed those frames.

**Cause.** Such rows are nearer to all queries than their cells are, and no probe finds them, as in [W94](W94-a-prompt-near-the-mean.md). The closer look stood in only if 0.8% of all marks leant so. This table has 0.02%.

**Fix.** A mounted shard keeps the marks that go furthest towards the centre, and a search reads those for as long as they lead to hits. [Another entry](../evidence-beyond-chance.md#rows-that-lean-towards-the-centre) has the options.
It needs nothing new in the store, so it holds for every index that has marks.

| The tester's tables, on real nodes | Lowest kind before | After |
|---|---|---|
| Seed 1 | 0.853 | 0.997 |
| Seed 2 | 0.901 | 0.998 |
| 3M rows of 128 dimensions under `l2`, on another seed | 0.903 | 0.997 |

**Cost.** Mounted marks take a 64th more memory. The reference mix at 10M rows reads 6% more marks, and scans no more cells. Searches whose hits are blurred take up to two more rounds.

**Tests.** `blurred_frames_of_other_scenes` in `crates/corpus/tests/small.rs`, which had 0.863 before, and `more_blurred_frames_than_a_search_first_reads_marks_of`. The corpus has nine new cases, such as `blurs` and `blurred-blends`.

## Still open: two kinds of scene

A model tester found that the fix is not enough where the scenes are of two kinds, such as simulated and real, and blur leaves each kind's look alone.
These figures are for searches like a blurred frame, with one hit a scene, on rows of 128 dimensions under `cosine`. Their error is about 0.012.

| Table | Recall |
|---|---|
| 1.2M rows, on two seeds | 0.887 and 0.923 |
| The second seed with one kind of scene | 0.998 |
| 2.4M rows | 0.926 |
| 1.2M rows with drifting light and twice as much blur | 0.903 |

With a filter for other scenes, the first table has 0.929.

**Cause.** `Tail::way_inwards` measures the way to the table's centre, but blur leads to the mean of the scene's kind. The way from the centre is then mostly the kind's look, so ordinary motion along that look competes for the 64th of the marks that a shard keeps. This comes from reading the code and from the table with one kind, and has not been traced.

**No fix has been tried yet.** Measuring the way towards a cell's group or region might help.

**Test.** `test_blurred_frames_of_other_scenes` in `tests/test_two_kinds_of_scene.py` expects the bug. Its table has drifting light, and ten runs had a recall of 0.87 to 0.90. It waits for the directory of cells, since similar tables had 0.96 or more before that was built.
