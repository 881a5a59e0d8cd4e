# W810: a search that was filtered to the other kind of scene missed an episode

**Found by** a model tester. It came with [local centres](../local-centres.md), and no release has it.

**How it showed.** A table has 30 scenes of two kinds in 1.2M rows. A search like a frame of one kind has the filter `scene % 2 = k` for the other, which the directory cannot judge.
Recall was 0.88 to 0.93, where it had been 0.998. Nearly all misses were the last frames of one episode. It does not show in every build of that index, and about 20 other tables passed.

**Cause.** Seen from a scene, the other kind lies beyond the table's centre. So the rows that go furthest towards that centre are hits for nearly all such queries, even if their cells lie just behind the scan.
The inward marks used to be ordered by that way, which each mark knows exactly. The new order took its place. It goes by an estimate of the whitened way to any centre, so leans towards nearer centres crowd the others out.
In one run each on the tester's table, leans that were measured to the table's centre alone gave 0.998, and taking only the further seeds away gave 0.907.

**Fix.** A shard keeps the old copy of a 64th of its marks beside the new one, and a search reads both equally far. Taking turns in one copy would have halved the depth of each. Stored indexes need no rebuild.
Four builds of the tester's index had 0.919 to 0.939 on a real node, and the same four have 0.998 each with the fix.

**Cost.** That copy's memory, and up to twice the scored inward marks. The reference mix at 400,000 rows reads 7% more marks and the same cells. The tester's searches name about a quarter more cells.
Where episodes wander or blur, the marks lead to more cells, so three limits on work rose in `crates/corpus/tests/small.rs`.

| Case | Limit on cells | Cells now |
|---|---|---|
| `glimpses` | 2,190 to 2,430 | 2,213 |
| `homes-30` | 1,140 to 1,290 | 1,173 |
| `blurs:128:looks=lit` | 840 to 950, and on records 121,000 to 133,000 | 860 |

**Test.** `rows_that_lean_towards_the_other_kind_of_scene` in `crates/corpus/tests/small.rs` has 0.998, and 0.840 without the second copy. No table of the corpus showed the bug under the usual rule,
so that test shortens the scan and turns off the probes and samples. Each case with `looks` has the new kind `like, other kind`.
