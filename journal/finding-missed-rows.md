# Finding the rows that a search misses

## The problem

The first release reported a recall of 0.99 on its generated table, and `lakepin verify` reported 0.993 to 1.000 on every table that it
was given. Yet a prompt for an object that appears in twelve unrelated frames found as little as a fifth of its true hits, and a real
frame minus its clip's mean found three quarters. Every check drew its queries from random rows, and a random row is an ordinary one.
The generator could not help, since it made no other kind.

## What `verify` asks

| Option | Outcome |
|---|---|
| More random rows | Rejected without a trial. If one row in 1,000 is rare, even 1,000 queries hold about one, and the mean hides it |
| Ask the index which rows stick out | Rejected without a trial. The check would share the index's blind spots |
| Find the rows that are far from the rows written around them | Chosen. It costs one more pass, and needs no index |

Recall@10 of the first release's search, with 30 queries of each kind:

| Table | The lowest of the three old kinds | A row minus its surroundings | An outlying row minus its surroundings | At an outlying row, in other groups |
|---|---|---|---|---|
| 44,263 real frames | 0.997 | 0.897 | 0.830 | 0.993 |
| 300,000 rows, objects of strength 0.5 | 0.993 | 0.900 | 0.183 | 0.827 |
| The same, strength 1 | 1.000 | 0.890 | 0.457 | 0.333 |

A row's surroundings are the nearest of three means: of its own run of 64 rows, and of the runs before and after it. One mean would make
every border between episodes look like an outlier. The first way to guess the episode column compared rows 30 apart, and failed on
episodes of 50 frames, so it now compares adjacent rows. The method is blind to rare rows in a table whose rows are shuffled.

## What the generator makes

An event's length and strength belong to its kind, and not to each appearance. Otherwise a kind's one long, strong appearance would fill the
top ten, and every query would be easy. Scenes and kinds open as the table grows, so that a row still follows from its id alone.

## Which data is hard

`bench/recall.py` holds the attempts. Against the first release, at 500,000 to 1M rows of 128 dimensions:

- The worst case was not the weakest or the strongest event. It was a single frame whose event is just strong enough to beat the example's own
  scene: 0.45 for `like` in other episodes, against 0.97 for a weaker event and 0.76 for a stronger one. The best score so far then looks good,
  so nothing tells the search to go on.
- Long events were easy, presumably because they move a whole cell's centroid.
- Data that was expected to be hard, such as pure noise, still cameras and faint events along unused axes, cost CPU but kept its recall.

## Against the search that replaced it

The new search was attacked as a black box, and was changed twice in answer. These are the kinds that missed, at 2M rows of 128 dimensions
and with 40 to 80 queries a kind, so a figure is uncertain by about 0.02. The cases gained kinds between the runs, which changed their rows a little.

| Case and kind | First version | Second | Third |
|---|---|---|---|
| `clutter`, like a thing in busy episodes | 0.897 | 0.962 | over 0.97, on another seed |
| `conveyor`, like, at strength 0.6 | 0.938 | 0.982 | over 0.97 |
| `borderline:shuffled`, like an event of 8 frames | 0.893 | 0.948 | 0.965 |
| `cuts`, a prompt with one hit an episode | 0.855 | 0.892 | over 0.97 |
| `cuts:l2:lengths`, the same | not run | 0.886 | **0.907** |
| `dissolves`, the same for a fade | not run | 0.897 | **0.897** |

The last two still miss, so `bench/recall.py` fails on them. All misses look alike from outside. The true hit has moved a third of the way
from its own episode straight towards the query, it sticks out no more than the frames around it, and other episodes already give decent scores.
The third version cured the frames that jump there and back. A fade has no jump, and under L2 varied lengths seem to hide it.

A fourth version looks at all entries for nearly any query with one hit an episode. In a rerun by its author, `dissolves` gave 0.985 and
`cuts:l2:lengths` 0.945 for that kind. The plain prompts beside them gave 0.955 and 0.943. No new data has been tried against it.

One kind keeps its recall but costs too much: a query for one axis of sparse features (`activations:dot`) took 11 CPU seconds in the first version.
Ordinary filtered queries on `documents` pass narrowly: 0.965 to 0.974 over 250 queries a kind, though one run of 40 queries gave 0.948.

## The queries of `lakepin verify`

| Kind | The query is |
|---|---|
| At a row | The vector of a random row |
| At a new or changed row | The vector of a row of one of the eight smallest segments, which hold the rows that were added or changed last |
| Between rows | The mean of four unrelated rows |
| Filtered | A row's vector, under a filter that another row meets |
| A row minus its surroundings | What sets a row apart from the mean of 64 rows that were written next to it |
| A row minus a nearby row | The change over 30 rows |
| An outlying row minus its surroundings | What is unusual about one of the rows that lie farthest from their surroundings. It stands for a prompt that seeks a rare event |
| At an outlying row, in other groups | Such a row's vector, under a filter that excludes its own group. The groups are the values of the filter column that most looks like an episode's id |

Outlying rows are found by the order in which rows were written. In a table whose rows are in random order, they are merely the rows
that lie farthest from the overall mean.
