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

## Two kinds of scene

A model tester found that this was not enough where the scenes are of two kinds, such as simulated and real, and blur leaves each kind's look alone. Searches like a blurred frame had 0.89 to 0.93.

**Cause.** The marks were ordered by their way to the table's centre, but blur leads to the mean of the scene's kind. The way from the centre is then mostly the kind's look, so ordinary motion along that look filled the copy.
A trace showed that the missed rows' marks were not in it, or lay far behind what was read.

**Fix.** A mark's way is measured to [each of the centres around its group](../local-centres.md), and the longest counts. That too needs nothing new in the store.

**Its twin.** Under `dot` the inward marks were not read at all, as if a row could gain nothing by leaning. But rows of length 1 rank as they do under `cosine`. `blurs:128:dot:unit` went from 0.969 to 0.999.

| The tester's tables, on a real node | Lowest kind before | After |
|---|---|---|
| 1.2M rows of 128 dimensions | 0.887 | 0.997 |
| Drifting light and twice as much blur | 0.903 | 0.994 |

**Cost.** Mounting a stripe takes about 30 ns more for each row, on as many threads as shards are read side by side. The reference mix reads the same entries and cells.

**Tests.** `blurred_frames_among_kinds_of_scene` in `crates/corpus/tests/small.rs`, which had 0.894 before, and `test_blurred_frames_of_other_scenes` in `tests/test_two_kinds_of_scene.py`, which had 0.87 to 0.90.
