# W142: recall was 0.80 when the filter left out the query's own scene

**Found by** a model tester, at bfd5146d. Release 0.4.0 has 0.998.

**How it showed.** In one episode in five, another station comes partly into view for a few frames. `like` with `station <> own` missed a fifth of its hits, and `distinct_by: station` an eighth.

**Cause.** Those rows lean towards the query's scene, and their cells rank far behind. The marks were probed only with what sets the query apart from its own cell and group, which holds nothing of its scene.
Under `distinct_by`, the stopping rule also counted each cell of the query's own station as a hit, as in [W144](W144-cells-without-a-match-promised-hits.md).

**Fix.** A third probe looks along the query's residual from the table's centre. That alone raised the corpus's `glimpses` only from 0.718 to 0.845, since each cell has its own way to the query's scene. So the probe serves as a test.
If it leads to a cell that leans further than the curve of gaps allows, and far enough to matter, the search takes the closer look. At 3M rows that gave 0.979 for other stations and 0.997 for one hit a station, and 0.985 and 0.996 where one episode in 50 has a glimpse.

Only cells that a mark has led to count. With all cells, 94% of the queries for rows of small commits took the look, for nothing.

**Cost.** One more probe for most queries. [W143](W143-episodes-that-start-alike.md) has the figures. On `glimpses`, nine in ten searches of other stations take the look, and searches without that filter do not.

**Tests.** `glimpses_of_the_querys_scene_in_others` in `crates/corpus/tests/small.rs`, which had 0.843 and 0.853 before.
