# W37: `unlike` missed the rows of small commits

**Found by** a tester, a model, on a running node with default settings. It is a twin of W1.

**How it showed.** On 1.2M frames with a common mean, `like` a frame of a commit of 120 rows and `unlike` three others had a recall@10 of 0.5. Half of those queries had none of the true ten.
`values` that were a new row moved outwards from the table's mean failed in the same way, down to 0.15.

**Cause.** Such a commit is one wide cell. W1's kin key took the query to be a row that was moved at right angles to its residual. `p + (p - n)` moves it along the residual, out of the cell's reach.
The other rows of the scene were near enough not to be weak, so no closer look followed.

**Fix.** A query has a `Move` (`segment/vector/surrounding.rs`). It widens the reach, and the kin key allows for that much along the residual, where it is then the radius's own bound.
With examples, the coordinator measures the move to the furthest `like` row. For `values`, each segment and the directory take how much further the query lies from their centre than rows do.
Nothing stored changes, so it holds for stored segments.

One commit of three clips then still had 0.925, although its cell was scanned. A clip's rows have nearly the same residual in such a cell, so their signs err alike, and one unlucky clip
was lost to every query near it. The signs now keep the closer look's wider margin in cells that span much of their segment, which gave 0.995. No count of cells, candidates or cold reads changed
on the reference table with commits of 200 and 2,000 rows. Where all cells are that wide, more second layers are read; that was not measured.

**What failed.** That measure alone left 0.83 for `values` in a table of two scenes: a small segment's centre leans to one scene, whose rows then lie further in than most. So wide cells get more.

| The extra allowance, for radius r and spread t | Cells for unfiltered `values` on the reference table (764 before) |
|---|---|
| r² / 2t | 819 |
| 2r - t | 1,134 |
| 2r² / t - t, which is used | 768 |

**Cost.** Scanned cells a query, from `vector_recall reference --rows 1000000 --segment-rows 125000 --queries 40`. With `--stripes 1`, where the directory ranks, no count changed.

| Kind | Before | After |
|---|---|---|
| `like`, which is never moved | 60 | 60 |
| `values`: no filter, 10% of the rows, a prompt | 764, 1,154, 1,428 | 768, 1,159, 1,432 |
| Unlike 1, unlike 3 | 489, 80 | 617, 96 |
| Like 2 | 331 | 908, by a closer look |

Where most cells are wide, it costs more. On 1.2M frames in episodes of 20 and 12 scenes, `unlike` rose from 315 cells to 880 and took a closer look, and through the directory four `like` rows rose
from 1,700 cells to 6,100. Several `like` rows had 0.945 at worst before. A ranking takes one more root and a division for each cell. The request between nodes has a new field, in protocol 3.

**Tests.** `tests/test_mixed_cells.py::test_new_rows_are_found_by_queries_that_were_moved_away` fails without the fix in all four layouts, with 0.35 to 0.94.
`the_signs_lose_no_clip_of_a_small_commit` tries 1,000 commits. The worst had 0.903 without the wider margin, and has 0.953 with it.
