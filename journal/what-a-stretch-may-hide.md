# What a stretch may hide

Figures are from `corpus` on a busy machine, so counts are surer than times.

## The end of a closer look

The closer look ranks cells by the means of their stretches. A brief, faint thing hardly moves such a mean, and may be too rare for any sample to show ([W811](bugs/W811-glimpses-beside-a-moving-arm.md)).
All that is known of it is that it lies within the stretch's radius. So the look ends with one more round, in which the holders scan every cell where a row at that radius would be a hit, if it leant towards the query with a cosine of 0.75.

These are 64 queries like five frames among other stations, at 1.5M rows with `--ranker directory`, on the seed that the cosine was chosen on. Each field has the recall and the cells.

| `arm-views` | Before | A cosine of 0.65 | 0.75 | 0.85 |
|---|---|---|---|---|
| 128 dimensions | 0.928, 1,425 | 0.986, 2,206 | 0.997, 3,267 | 1.000, 4,557 |
| 512 dimensions | 0.834, 1,422 | 0.978, 2,581 | 0.998, 4,253 | 1.000, 6,430 |
| Glimpses that are half as long | 0.897, 1,396 | 0.963, 2,305 | 0.992, 3,397 | 1.000, 4,705 |

The bound needs no evidence, and holds at any dimension and rarity. It is left out where the look only stands in for new segments that hold under 3% of the rows, which is the loss that any search is allowed.
A remote query on a small table used to take the look to save work. It no longer does, and the mix got cheaper by that.

| Tried on traces of the missed cells | Why it lost |
|---|---|
| Hoping for more of a stretch that has already come nearer | The missed cells' stretches had come hardly nearer than a usual one, and some less than nearly all |
| Hoping for more of a wide stretch | Their radii were ordinary, since the builder cuts a stretch by its width |
| The greatest cosine among the scanned cells | Searches that missed had often seen none above 0.5, and needed 0.55 to 0.8 |
| A longer tail, in deviations of the gaps or of the stretches | Those shrink with the dimensions, and a glimpse does not |
| A longer first scan | It does not grow with the table |

## Searches without a look

Tables of more stations and briefer glimpses then missed in the searches that take no look ([W870](bugs/W870-glimpses-without-a-closer-look.md)). Each line adds to those before it.

| Change | `brief-arm-views`, 1.5M rows, seeds 3 and 4 | The same at 1.2M rows, seeds 11 to 13 | `steady-arm-views`, 1.2M rows |
|---|---|---|---|
| None | 0.953 and 0.966 | 0.83 to 0.85 | |
| A list begins behind the cells that a filter has emptied | 0.975 and 0.978 | | |
| With the long tail, the allowed loss is a share of the hits that are held | 0.989 and 0.993 | 0.88 | 0.933 |
| That tail wherever 0.3% of the marks are sifted, and a glimpse is in reach | | 0.98 to 0.99 | 0.990 |

The larger table already had the long tail, since its arm's residuals count as recurring. At 10M rows the evidence sufficed for a look in every search of the one table that was run.

**The 0.3% is a threshold, and a narrow one.** The reference table of 64 dimensions sifts 0.1 to 0.22% in nine runs, and its mix scans five times the cells with the long tail. At 32 dimensions it sifts 0.4%, and so pays.
Three tables of glimpses that sift less had 0.971 to 0.979 without the tail, and 0.985 to 0.996 with it.

| Tried | Result |
|---|---|
| The scanned cells' own share of such gaps, where it exceeds the curve | 0.007 more at most, and 0.001 once the furthest cell is left out |
| An exponential tail, fitted to the lowest hundredth of the gaps | 0.002 to 0.007 more, and the mix scanned 30 to 47% more cells |
| Letting the ranking's own cells refute the curve | No gain |
| The long tail after a hit that had a chance under 1 in 1,000 | A part of the gain, and the mix scanned 4 to 7% more cells |
| The long tail after a mark that leans to the scene, as in W580 | No gain |
| The long tail for all | The mix scanned 1.5 to 2.2 times the cells |

## Cost

These are 100 queries of each kind of the reference mix, on a fresh seed. Its recall was the same before and after.

| The mix | Stretches | Cells | Rounds |
|---|---|---|---|
| 1.5M rows | 8,205 to 160 | 443 to 358 | 1.66 to 1.62 |
| 12M rows | 115 to 189 | 461 to 464 | 2.29, the same |
| 12M rows of 64 dimensions | 2,792 to 4,022 | 800 to 801 | 2.62, the same |
| 12M rows, of which the directory lacks a tenth | 18,775 to 36,048 | 713 to 1,041 | 2.77 to 3.00 |

Nothing larger was run. A look now reads the stretches twice, and a prompt's look scans about half of the matching cells. It reads those from the store if they are cold.
Where episodes wander, searches among other scenes scan up to four times the cells and take up to three more rounds, with or without glimpses.

So these limits on work rose in `crates/corpus/tests/small.rs`. No bound on recall, seed or size changed.

| Case | Records, in thousands | Cells | Rounds |
|---|---|---|---|
| `resets` | 465 to 699 | 3,900 to 5,980 | 5.2 to 6.3 |
| `resets`, with a second spread | 430 to 724 | 3,720 to 6,410 | 5.8 to 8.7 |
| `glimpses` | 319 to 631 | 2,430 to 5,240 | 5.6 to 8.4 |
| `faint-glimpses:l2` | 800 to 1,810 | 5,060 to 14,100 | 6.3 to 9.4 |
| `blurs` | 100 to 306 | 800 to 1,980 | 5.8 to 8.3 |
| `blurs`, with a short first reading | 282 to 576 | 2,560 to 5,150 | 6.7 to 8.7 |
| `blurs:128:looks=lit` | 133 to 310 | 950 to 2,290 | 6.4 to 9.0 |
| `views:l2:looks=2` | 245 to 355 | 1,300 to 2,080 | 7.0 to 8.8 |
| `homes-30` | 172 to 226 | 1,290 to 2,200 | 6.0 to 7.5 |
| `common-mean:l2:commits` | 174 to 205 | The same | 4.4 to 5.5 |
| `concepts:dot:shuffled`, `blends:256`, three of `scenes`, `short-exposure:l2` and `short-flicker` | Up to 12% more | Up to 10% more | Up to 16% more |

## On a fresh seed

All 151 cases ran on seed 87001 with 500,000 rows, 20 queries a kind, and the rankers `directory` and `cheapest`. The mean of the 9,054 figures was 0.999.
Two kinds were under 0.97: `like, other stations` on `views:l2:looks=lit` had 0.960, and a noisy row of a commit on `common-mean:l2:commits` had 0.965. With 300 and 200 queries they had 0.986 and 0.993, the same as before these changes.
