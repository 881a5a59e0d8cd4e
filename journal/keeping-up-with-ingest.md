# Keeping the directories up with ingest

## The problem

At a billion rows and 200,000 new rows a second, commit to searchable had a median of 10.7 s and a p99 of 14.3 s, and up to 66 segments had no run or no level.
Every query asks each such segment. It shows on one machine: with two indexers of two threads and 8M rows of 16 dimensions, `bench/freshness.py` left 14 segments
uncovered on average and 34 at most. All figures here come from a 32-core machine at a load of 60 to 200, so wall times are upper bounds.

## The path of one commit

| Step | Dependent store requests | Other time |
|---|---|---|
| The planner sees the commit | 3: the table's metadata, the list of manifests, the new manifest | Up to 0.15 s between polls |
| Another indexer takes the task, unless the planner has idle cores | 6: offer, listing, claim, outcome, listing, and reading the outcome | Two pauses between listings |
| The build | 5: footers, columns, and three for an upload in parts | 1.7 CPU s for 200,000 rows of 256 dimensions |
| Publishing | 4: file lists, root, the check that the objects exist, the state | Up to 1 s until its turn, and up to 4 s for a tag |
| Query nodes | The state, the root, the file lists, and the new parts | Up to 5 s for the owners, after up to 5 s for the version before |

The requests take about 1.4 s at 75 ms each. In the planner's log, a build took 2.2 to 4.4 s and a publication 0.2 s, and the median to searchable was 4.7 s.
So the indexers explain less than half of the 10.7 s. A node waits for the owners of one version before it turns to the next, so owners that are always slow
cost a commit 7.5 s on average. That fits the billion rows, but was not confirmed there.

A build's profile is flat: no function has over 9%. Cutting a commit into more tasks would shorten it most, and was again left, since each task is one more segment for every query.
A batch's vectors, other columns and fingerprints are now indexed side by side. The busy machine could not show what that gains.

Reading the build showed a fault. Most rows are clustered while they are pushed, and that ran outside the task's pool. So a background merge used rayon's global pool,
with all cores and normal priority, and commits queued behind it there.

## Who waits for whom

| Option | Verdict |
|---|---|
| A run of their own for new segments, still in the background | What there was. The job was small, but it had the lowest priority and needed memory that merges held for minutes. Runs took 12 s at the median and up to 59 s, and levels 8 and 20 s |
| Make those jobs fresh work | Not built. A first indexing's runs would take the commits' places, and would count in the progress that refusals give |
| A third kind of task, with places and threads of its own | Chosen. Runs took 4.6 and up to 16 s, and levels 3.7 and 11 s, although the machine's load had doubled |
| Cover a merged segment while it is announced | Chosen. It is the largest segment that a query could meet uncovered, and its notice was idle time |

With these, 32 indexers at 200,000 rows a second left 4.8 segments uncovered on average and 13 at most, and listed the store 24 times a second. Two indexers at half that rate left 5.9 and 22.
The machine's load was 200 to 270 then, and commit to searchable had a p99 of 16 and 20 s, so these runs say nothing about that target. The old build was run beside the second,
and had not covered the first indexing after four minutes. None of this has been measured at a billion rows.

## How much is rewritten

A simulation appends for an hour beside a billion rows, with a round every 3 s. It counts how often a new row is written into a run or a level. Each line includes those above it.

| Rule | Writes a row | Layers on average | At most |
|---|---|---|---|
| Merge at four times the smaller ones, and rewrite when half of the segments are gone | 30.8 | 4.9 | 8 |
| Weigh what is gone by rows | 22.6 | 4.9 | 8 |
| Merge new segments once, 30 at a time, and not twice by eights | 19.3 | 4.6 | 6 |
| Merge at twice the smaller ones (chosen) | 14.0 | 5.4 | 8 |
| At once the smaller ones, in place of that | 10.2 | 6.7 | 11 |
| At twice, but never fewer than four layers | 13.0 | 5.9 | 9 |

Counting segments was the surprise. A large layer takes in the small segments of the last minute, and once those had been merged it looked mostly dead and was written again.
A root does not hold the rows of segments that are gone, so the planner remembers them. A new planner guesses, which costs one rewrite at worst.

Segments matter more, at about 220 bytes a row against a level's 4.7. Letting them wait for a single merge cut the rewrites of a row from 2.0 to 1.1 in [the simulation of merges](merges.md) with
commits of 200,000 rows, and from 2.2 to 1.4 with commits of random sizes. The price is more segments: at most 78 in place of 60, and 288 in place of 119.

## Memory, keys and row groups

| Problem | Option | Verdict |
|---|---|---|
| A run over 24 columns of random ids took 2.3 GB | Estimate by the number of filter columns | Not built. It is several times too high for usual tables, and too low for lists |
| | The planner reads the segments' headers | Not built. They hold the centroids, which come to gigabytes |
| | The job reads them anyway, and begins another run when its allowance is used up | Chosen. Later merges go by the runs' real sizes |
| A deleted key costs a read in each run | A stored Bloom filter | Not built. Reading its block costs as much as reading the run's |
| | The planner makes filters of the shards that it has read often | Chosen, with no change of format. At 30 billion rows the seven or eight full runs fit no memory, so about half of the reads remain |
| Each task read a huge row group from its start | One task for each row group | Not built. It would use one core for minutes |
| | Map the file first, and start each task at its own pages | Chosen. The last task read the whole file for the map anyway |
| A merge after a sorting compaction reads nearly all rewritten files | | Open. Its rows lie in every page, so it would have to build from the segments' codes |

## An upload that failed with InvalidPart

Every object has a random name, so two tasks cannot write one key. The sandbox's store copies the parts when an upload is completed. If that takes over 10 s, the client
tries again, and the first try then removes the parts under the second. That is the only way to this error that reading the store showed. It now gives a repeated completion the first one's answer.

## The cost with marks and the ledger

`bench/freshness.py --rows 2000000 --ingest 50000 --indexers 2 --indexer-threads 3 --node-threads 2 --cache-scale 3 --seconds 80` was run once at 256 dimensions, at a load of about 60.
The indexers took 131 CPU s for 4.5M rows, with relabelling, compaction and merges. By proportion, 200,000 rows a second take six cores, and more on a large table, whose rows are merged more often.
Commit to searchable took 3.3 s at the median and 6.1 s at the p99.

The full rate was run only for 22 s, on a table of 1M rows and before any compaction. The p99 of 25 commits was 5.2 s, and three indexers took 55 CPU s.
[Later runs of 80 s](figures-of-0.5.0.md#ingest) on a quiet machine confirmed the six cores.
