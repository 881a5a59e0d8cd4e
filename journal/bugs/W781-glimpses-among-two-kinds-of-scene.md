# W781: glimpses of a scene are missed among two kinds of scene

**Found by** a model tester. The bug is open, and the last release has it too.

**How it shows.** A table has 100 scenes of two kinds, such as simulated and real. In one episode in twenty, another scene fills a third of the view for about eight frames. A search like any frame, with a filter for other scenes, misses some of those glimpses of the example's own scene. No frame is blurred.

| Table | Recall |
|---|---|
| 1.2M rows of 128 dimensions, on two seeds | 0.924 and 0.923 |
| The first of those, in the release | 0.916 |
| Half as many scenes and glimpses | 0.878 |
| One kind of scene | 0.959 |
| One kind of scene in 4.5M rows of 64 dimensions, with rarer and larger glimpses, on two seeds | 0.930 and 0.914 |

The error of these figures is about 0.01.

**Likely cause.** The probe looks for the example's scene along the way from the table's centre, which is `from_centre` in `crates/cells/src/bearings.rs`. With two kinds, that way is mostly the kind's look. The probe therefore sights few glimpses, and the search stops at a median of 400 cells, against 1,480 with one kind. This comes from reading the code, and has not been traced. It does not explain the larger table with one kind.

**No fix has been tried yet.** A search with `exact` finds the glimpses. [W601](W601-blurred-frames.md) is still open on similar tables.

**Test.** `test_glimpses_of_the_examples_scene_in_other_scenes` in `tests/test_two_kinds_of_scene.py` expects the bug. Its table has 30 scenes, rarer glimpses and kinds that lie further apart, and six runs had a recall of 0.82 to 0.85. It waits for the directory of cells, since similar tables had 0.945 or more before that was built.
