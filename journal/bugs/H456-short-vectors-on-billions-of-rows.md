# H456: on large tables of short vectors, many queries went through the whole table

**Found by** [the run on four billion rows of 64 dimensions](../ten-billion-again.md#what-it-gave). A model tester traced it, and showed it from 4M rows on.

**How it showed.** Six of eight queries of the kind `vector-new`, and four of eight of `broad-filter`, took the closer look. They took seconds, and at 60 queries a second 6.5% of the mix failed.
In release 0.6.0, 10 to 14% of new vectors took the look at 8M rows, and 38% at 100M.

**Cause.** Two cells that leant towards the query's scene refuted the curve of gaps, if each had a chance under 1 in 10,000. But a probe picks those from the whole table, so chance supplied them as rows to the power of 0.9.
Since [W580](W580-faint-glimpses-of-the-querys-scene.md), any one such cell also lengthened the curve's tail. The first guess, that chance agreements passed for witnesses, was wrong.

**Fix.** [One rule](../evidence-beyond-chance.md#the-rule) weighs the leans against the number of cells that were tried. At 100M rows a new vector scans 3,075 cells in place of 46,930, and takes 28 CPU ms in place of 354.
On real nodes at 8M rows, 1.5% take the look. Four billion rows were not run again.

**Cost.** Those vectors' recall at 100M rows went from about 0.995 to 0.987. That of faint glimpses among 3,000 segments went from 0.984 to 0.970, for half of the cells.

**Tests.** `leans_that_chance_supplies_cause_no_closer_look` in `crates/corpus/tests/small.rs` allows 1,370 cells, where the release scans 1,855. The tests of `crates/nearest/src/refuting.rs` go up to the cells of ten billion rows.
The limits of `glimpses_of_the_querys_scene_in_others` are again those from before W580.
