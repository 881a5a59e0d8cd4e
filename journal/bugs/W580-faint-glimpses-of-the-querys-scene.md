# W580: recall was 0.92 among other stations, where the closer look is dear

**Found by** a model tester, at 0924171f, who made [new shapes](../checking-three-changes-of-the-search.md) against [H452](H452-one-freak-cell-costs-seconds.md). No release had it.

**How it showed.** As in [W142](W142-rows-that-lean-towards-the-querys-scene.md), another station comes partly into view, but more often and more faintly. `like` among the other stations had 0.923 at 3M rows with `--rule hasty_look=0`.
That is the rule of any table whose closer look takes sixteen times as long as a search's scans, such as one of very many rows or segments.

These are real nodes with default settings, on 3M rows of the same shape, with 300 queries against NumPy. The standard errors are 0.005 to 0.009.

| Index | bb048b95 | 0924171f | With the fix |
|---|---|---|---|
| 3,000 segments, built by 0924171f | Cannot read it | **0.920** | 0.978 |
| The same, built by bb048b95 | 0.963 | **0.934** | Not run |
| 12 segments | Not run | 0.972 | Not run |

**Cause.** A faint glimpse lies only four or five deviations below the curve of gaps, and a probe finds its mark with a chance of a fifth to a half. So a search often sees just one, and since H452 it took that for a freak and trusted the bell curve.
An older fault lay beneath: a glimpse whose chance was over 1 in 10,000 counted for nothing at all. Each search that took the look had all ten hits, and the 32 others had 0.86.

**Fix.** Evidence that is too weak for the look still counts. Once a mark has led to a cell that leans towards the scene, and far enough to matter, the curve gets the longer tail of things that recur. The search then scans further,
and mostly meets a second glimpse. It needs no new number.

| Tried, with `hasty_look=0` | `faint-glimpses:l2`, other stations | 1,000 stations, one hit each | Cells of the mix at 10M rows, by the usual rule |
|---|---|---|---|
| Nothing | 0.923 | 0.963 | 424 |
| The longer tail after such a cell with a chance under 1 in 10,000 | 0.947 | 0.965 | 425 |
| Under 1 in 1,000 | 0.965 | 0.965 | 425 |
| The same, or after a spread with a chance under 1 in 100 | 0.973 | 0.988 | 454 |
| **After any such cell** | **0.978** | **0.975** | **0.2% more** |
| The same, but only while that cell still matters | 0.968 | 0.973 | Not run |
| For all searches | 0.988 | 0.998 | Not run. It was about twice as many in W143 |

These recalls are the corpus's, of 60 queries at 3M rows, on the seed that the fix was chosen on. With the usual rule, the first column went from 0.955 to 0.987. The mix had 200 queries a kind. The chosen line ran on eleven of its fourteen kinds, which went from 441 cells to 442.
The census of inward marks was no sign of such a table: three of seven had none.

Searches that meet no glimpse still miss, and one had only three of its ten hits. A longer tail for all would help them, at the whole mix's cost.

**Cost.** At 10M rows, no typical query and no prompt scans a cell more. At a billion rows it was not measured. At least the 1.5% of H452 get the longer tail there, unless they have it already.
On `glimpses` at 1M rows, searches scan a quarter more cells, and go from 0.972 and 0.968 to 0.983 and 0.980. So the limits of `glimpses_of_the_querys_scene_in_others` rose from 264,000 records, 2,190 cells and 4.9 rounds to 326,000, 2,830 and 5.4.

**Test.** `faint_glimpses_where_the_closer_look_is_dear` in `crates/corpus/tests/small.rs`. [One rule](../evidence-beyond-chance.md#the-rule) has since replaced this fix and `hasty_look`.
