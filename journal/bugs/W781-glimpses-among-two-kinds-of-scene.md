# W781: glimpses of a scene were missed, above all among two kinds of scene

**Found by** a model tester. Release 0.6.0 has it too.

**How it showed.** A table has 100 scenes of two kinds, such as simulated and real. In one episode in twenty, another scene fills a third of the view for about eight frames.
A search like any frame, with a filter for other scenes, missed some of those glimpses of the example's own scene. Recall was 0.88 to 0.93, and as low with one kind in 4.5M rows of 64 dimensions.

**Cause.** A trace of the missed rows showed two.

- The probe for the example's scene went along the way from the table's centre. With two kinds, that is mostly the kind's look, so a glimpse's mark agreed with it by about 2 deviations where 3.5 are needed.
- With one kind and 64 dimensions, such marks agreed by about 3, since so few signs can show no more. Many of them lay among the inward marks, but behind the 2% that were read. Nothing made the search read on, since the first were glimpses of other scenes.

**Fix.** A search also probes from the nearer centres around its query. And where more marks lean inwards than chance explains, it sifts all of those for the ones that point to its scene. [Another entry](../local-centres.md) has the options. Stored indexes need no rebuild.

| The tester's tables, on a real node | Before | After |
|---|---|---|
| 1.2M rows of 128 dimensions | 0.924 | 0.996 |
| Half as many scenes and glimpses | 0.878 | 0.996 |
| One kind of scene in 4.5M rows of 64 dimensions | 0.914 | 0.975 |

**Cost.** The reference mix reads the same entries and cells, and up to 3% more marks, or 12% at 64 dimensions. On tables whose rows lean so, searches among other scenes sift up to an eighth of the marks for each centre, and take about one more round.

**Tests.** `glimpses_among_kinds_of_scene` in `crates/corpus/tests/small.rs`, which had 0.929 before, and `test_glimpses_of_the_examples_scene_in_other_scenes` in `tests/test_two_kinds_of_scene.py`, which had 0.82 to 0.85. The corpus has new cases such as `views:looks=2`.
