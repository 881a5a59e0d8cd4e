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
