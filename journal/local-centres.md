# Local centres

Two things in a search were measured from the table's centre: which marks are [inward](evidence-beyond-chance.md#rows-that-lean-towards-the-centre), and the direction of the query's scene.
Where scenes are of several kinds, that way is mostly the kind's look. Blurred frames ([W601](bugs/W601-blurred-frames.md)) and glimpses of the example's scene ([W781](bugs/W781-glimpses-among-two-kinds-of-scene.md)) were then missed.

Figures are from `corpus` with `--ranker cheapest`, 1.2M rows and 100 queries a kind unless they say otherwise. They give the worst kind among other stations, on the seed that the options were chosen on. Their error is about 0.01.

## The centres around a point

No single centre can serve. Kinds may be nested, unequal or more than the regions, or be no kinds at all but a gradual change. So `crates/cells/src/centres.rs` takes a ladder: the table's centre, the means of the nearest half, eighth and so on of the regions,
and then those of the nearest quarter, sixteenth and so on of the region's groups. A rung counts if it leaves at most 0.7 of the squared distance from the last that did. Most tables have one or two.

- A mark's way inwards is its longest way to any of those centres. The old order by the table's centre is [kept beside it](bugs/W810-the-other-kind-of-scene.md).
- A query has a seed from each, unless that is much like one it has.

The ways are worked out when a stripe is mounted, from the marks' signs and the entries' codes. So the stored format is the same, and any index that has marks gains at once. It takes about 3 µs an entry.
A stored way would cost a mount nothing, but every directory would have to be built again. The signs lose less than it seems: they are whitened, so the axes along which all frames drift no longer drown the rest.

## Sifting

A glimpse hides a part of its own scene, so its mark is inward too. But it makes a hit only for one scene, so the first inward marks say nothing of whether a query's own lie further on. The search has to read all that may be glimpses.

Whether a table has such marks is the same for all queries. Chance leans outwards as often as inwards, so a shard compares its marks with their mirror images. As far as the inward ones are four times as many, they are *beyond chance*.
The shard then keeps twice that number, up to an eighth of its marks, and a search sifts them for a cosine of 0.25 with its scene. That takes a product with the signs, and only the one or two in a hundred that pass are scored.

A short sifting goes with the bearings. A long one waits until the last hit lies at 0.7 of the nearest centre's distance, so a search among near-duplicates does without it.

## What each part gains

| Table | Before | Inward marks by local centres | And seeds from them | And sifting |
|---|---|---|---|---|
| `blurs:128:looks=lit` | 0.914 | 0.987 | 0.987 | 0.988 |
| `blurs:128:looks=nested` | 0.960 | 0.996 | 0.996 | 0.998 |
| `views:looks=2` | 0.940 | 0.939 | 0.960 | 0.998 |
| `views:l2:looks=2` | 0.910 | 0.949 | 0.978 | 0.999 |
| `few-views:looks=far` | 0.914 | 0.957 | 0.991 | 0.998 |
| `rare-views:looks=2`, of 64 dimensions | 0.951 | 0.954 | 0.976 | 0.996 |
| `rare-views` at 4.5M rows, of one kind | 0.951 | 0.949 | 0.949 | 0.984, with a sixteenth sifted |

## What lost

| Tried | Result |
|---|---|
| Only the regions' rungs | `blurs:128:looks=100` at 6M rows had 0.979, against 0.996 with the groups' too. It has more kinds than regions |
| The group itself as a rung | No gain. It puts the first frames of all wandering episodes before the blurs |
| Not counting against a mark how far it goes aside | The same within the error, but long events would fill the copy |
| Scoring all marks that lean beyond chance, without sifting | 0.997 or more, but so many became leads that 71 to 100% of the searches for glimpses took the closer look |
| Letting a sifted hit ask for a deeper reading | The same: 84% took the look on a table without a glimpse |
| Sifting a sixteenth at most | `few-views` had 0.965 and `faint-views` 0.981, against 0.982 and 0.990 |
| Telling glimpses by the tail of the ways, in place of their mirror images | It cannot. One mark in 8,000 lies 3.9 deviations out on `few-views:looks=far`, and 4.0 on a table without a glimpse |
| Always sifting in a round of its own | New vectors of `reference:64` took 3.5 rounds in place of 3.1. The frames beside an event truly lean inwards, and one mark in 2,000 is beyond chance there |

## Cost

| The reference mix, 256 dimensions | Entries | Marks | Cells | Rounds |
|---|---|---|---|---|
| 1.5M rows | 4,543, the same | 14,167 to 14,122 | 239 to 238 | 2.34, the same |
| 6M | 13,312, the same | 38,936 to 38,895 | 374, the same | 2.40 to 2.39 |
| 36M | 43,161, the same | 129,973 to 133,371 | 640 to 639 | 2.38, the same |
| 50M rows of 64 dimensions | 69,135, the same | 199,131 to 222,847 | 1,489 to 1,490 | 2.77 to 2.79 |

The further marks at 64 dimensions are probably the short sifting, which grows in proportion to the rows until it has to wait. Nothing above 100M rows was run.

**Episodes that wander away from their start pay too,** with or without glimpses. Their first frames truly lean inwards, and nothing tells those from glimpses. On `no-views`, a search among other stations reads about twice the marks and takes up to one more round.
That grows in proportion to the rows: by arithmetic about 0.05 ms for each centre and million rows, where the closer look takes 3. The two tables of real frames have no marks beyond chance.

Four limits on work in `crates/corpus/tests/small.rs` rose for this, all on such tables. Their recalls rose too.

| Case | Records | Rounds | Recall |
|---|---|---|---|
| `resets` | 348,000 to 392,000 | 5.2 to 5.6 | 0.990 to 0.995 |
| `homes-30` | 78,000 to 156,000 | 5.0 to 5.5 | 0.994 to 0.997 |
| `glimpses` | 263,000 to 290,000 | 4.7 to 5.1 | 0.990 to 0.995 |
| `faint-glimpses:l2` in 3,000 segments | 662,000 to 727,000 | 5.2 to 5.7 | 0.970 to 0.988 |

## On fresh seeds

All 145 cases ran on seed 9412 with 500,000 rows, 20 queries a kind, and the rankers `directory` and `cheapest`. An earlier version ran on seed 9411. The mean of the 8,758 figures was 0.999 each time.
Five were under 0.97, none on a table of stations. With 60 to 200 queries those had 0.978 to 0.994, the same as before the change.

## Why the recall of new vectors falls with size

These are 1,000 queries of `mix: vector-new` on `reference:64`, with seed 9414 and the ranker `directory`. Their error is about 0.002.

| Rule | 6M rows | 25M | 100M | Entries and cells at 100M |
|---|---|---|---|---|
| The usual one | 0.997 | 0.991 | 0.984 | 227,000 and 2,480 |
| A tenth of the allowed loss in cells | | | 0.990 | 287,000 and 4,680 |
| Half of the late hits and cells that end a stripe's list | | | 0.988 | 368,000 and 2,540 |
| A tenth of those | | | 0.989 | 695,000 and 2,600 |
| A tenth of both | 0.998 | 0.994 | 0.994 | 808,000 and 5,000 |
| All groups, and 16,384 cells | 0.999 | 0.997 | 0.995 | 1,048,000 and 16,830 |

At 100M rows the loss has three about equal parts: groups that were not opened, listed cells that were not scanned, and a rest that reading more does not mend.
In a trace at 50M rows, 9 of 16 missed rows lay in the first 200 cells, so that rest is probably lost to the rows' codes. Ten times the marks changed nothing there.

Neither rule loses more than it allows. A small table does better only because its least list and first scan are a large part of it, and at 6M rows a search reads 70% of the entries where at 100M it reads 22%.
So the fall should level off within the allowances, but no larger table was run. Nothing was changed. The cheapest remedy is the list's: half of `late_hits` and `late_cells` gained 0.004 for 4% more CPU time. [A later entry](recall-at-any-size.md) found that the number of stripes adds to the loss.
