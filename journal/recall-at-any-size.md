# Recall at any size

On real machines, recall fell with the table: a vector with a filter for the farthest site had 0.958 at 1.18 billion rows ([W793](bugs/W793-recall-under-a-far-filter-falls-with-the-size.md)),
and prompts of 768 dimensions had 0.979 at 360M ([W791](bugs/W791-recall-of-prompts-falls-with-the-size.md)). The user has 30 billion rows, and one process holds about 100M.

**The loss that grew was nearly all in the groups that a stripe never opens.** A small table hides that, since its least work is most of its groups. Four rules changed. No table of the user's size was run, so what this entry says of that size rests on models.

## The models

`experiments/large-tables.patch` applies to 660b21ac. It adds three tables to `corpus`, and says at which stage each missed hit was lost. Every figure is one run of the ranker `directory`.

| Model | What it keeps of a large table | What it gets wrong |
|---|---|---|
| One site | All 60M rows of one site of 1.2 billion, in a fleet's order, and a 38th of the other sites' scenes. Their groups count 38 times | It has too few cells that mix sites. It gave 0.975, where real machines had 0.958 |
| Boosted | 12M rows, of which as many episodes move along the prompts' common direction as in the large table. The floors of the rule and the probes' shares are the large table's | Chance competes too weakly with those episodes. It gave 0.984 for 360M rows, where real machines had 0.979 |
| Thinned | The 1,500 best half episodes for each of 96 prompts, those with their best frames, and 20,000 others | Its groups mean nothing, so all are opened. Cells behind the best 1,500 are too few |

The generator takes its directions from a pool, so a few episodes share the one that all prompts have. Those play the part of real things that a prompt names.

## Where the hits were lost

These are percent of the hits, before any change.

| Table and kind | Closed groups | Behind the list | Listed, but not scanned | The rows' codes |
|---|---|---|---|---|
| The far site of 100M rows | 0.03 | 0.03 | 0.50 | 0.03 |
| Of 1.2 billion | 1.80 | 0.10 | 0.53 | 0.03 |
| The same, with the least work of a far larger table | 9.75 | 0.10 | 0.43 | 0.03 |
| Prompts, 24M real rows of 768 dimensions in a fleet's order | 0.05 | 0.28 | 0.73 | 0.05 |
| Boosted to 144M | 0.30 | 1.47 | 2.07 | 0.07 |
| Boosted to 360M | 1.43 | 0 | 0.10 | 0.03 |
| New vectors, 50M real rows of 64 dimensions in 6 stripes | 0.58 | 0.04 | 0.08 | 0.30 |
| In 30 stripes, with a larger table's least work and probes | 1.24 | 0 | 0.14 | 0.30 |

## What each change gains by itself

| Change | Table | Recall | Cost |
|---|---|---|---|
| A stripe's step must bring its share of the matching entries | The far site of 1.2 billion | 0.975 to 0.991 | 3% more entries |
| | With the least work of a far larger table | 0.897 to 0.989 | 14% more |
| A remote query probes the offsets deeply too | Boosted to 360M and 720M | 0.984 and 0.995 to 0.999 and 1.000 | 7 and 9% more marks |
| | The same, if stripes open under half of their groups | 0.944 and 0.950 to 0.994 | 3 and 8% more |
| | Thinned from 150M, two seeds | The same | 18 and 25% more, and 0.3 and 0.9 further rounds |
| Its deep probe may miss less on long vectors: 7% at 768 dimensions, and 20% up to 256 | Thinned from 150M, the worst seed | 0.961 to 0.980 | 38% more marks |
| | `faint-stills:768` at 400,000 rows, two seeds | 0.958 and 0.960 to 0.983 and 0.987 | Twice the marks |
| A stripe lists at least 256 cells, however many stripes there are ([W880](bugs/W880-many-stripes-stop-on-few-cells.md)) | New vectors in 30 stripes, by `first_cells=1280` | 0.983 to 0.996 | 7% more entries, and none up to six stripes |

## What lost

| Tried | Result |
|---|---|
| Wider margins for the entries' first layers or the rows' signs, under a far filter | 0.976 and 0.975, from 0.975 |
| A sixth of the allowed loss in cells, or a fifth of the late hits that end a list | 0.978 and 0.982. A step without a match passes any such bar |
| Giving the matches the least work of a table of their own | No gain beside the first change |
| Opening all groups for a remote query | As good as probing the offsets. By arithmetic a prompt would score nearly four times the entries at a billion rows |
| Counting every hit that only a mark found as a witness, however faint its agreement | No gain on any table of prompts, since a search that misses mostly has no witness. On `faint-stills` it gained 0.01, and sent up to a third of the searches to the closer look |
| Reporting marks from an agreement of 2.8 | 0.964 and 0.954, from 0.961 |
| A first scan of 2,048 cells | 0.970 and 0.985 from 0.961, for two to three times the cells |
| Giving every remote query the tail of things | 0.991 and 0.977 from 0.961, for two to five times the cells. Those would grow almost as the table does |
| Half of the late hits and cells, for all queries | New vectors of 64 dimensions gain 0.006, for 46% more entries |

## What is left

- **Near cells that only seem to match still end a list too early,** which is [W881](bugs/W881-cells-that-only-seem-to-match.md).
- **A prompt's recall is a draw for each table.** One stretch can hold a hit for a tenth of all prompts, and the deep probe reads its list for nearly all of them or for none. The loss is worst where a table has so few such stretches that no witness tells of the others.
  It falls again with the size: before any change, thinned tables of one and four billion rows had 0.998 and 1.000 at 768 dimensions, and 0.995 and 0.996 at 256. Those runs always took the deep probe, which real ones may not.
- **Marks hardly show a thing of three frames.** One boosted table has 0.962 after all changes, and 0.977 if every mark is read. It has twelve times the real share of such things.
- Closed groups still lose about 0.7% of the hits of new vectors at 64 dimensions, with or without the least work. That is what `late_hits` allows.
- A shard's lists stop getting finer at its greatest size, while a first probe's share keeps falling. By arithmetic its chance at a clear stretch is a half at 24M rows and a tenth at 30 billion. Witnesses allow for that chance, but a thing that occurs once or twice leaves none. No run has shown a loss from it.

## On a fresh seed

All 150 cases ran on seed 9502 with 500,000 rows and 20 queries a kind, after the first two changes. The mean of the 4,520 figures was 0.999, and five were under 0.97.
Three of those were run again with all changes and 150 to 200 queries, and had 0.982 to 0.990. A fourth is the same kind on a relabelled table. The fifth, `like five, other stations` on `brief-arm-views`, had 0.939, and has 0.998 since the fix of W870.

The same ran with the least work and the probes of a large table. That put seven kinds under 0.95. One led to W881. One, on `drifts`, had 1.000 at 16M rows by either rule. Two are low by the usual rule too, and three were not followed up.
