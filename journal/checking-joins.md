# Checking joined merges, joins and clips

The tester was a model that had written none of the code. It ran unchanged debug builds as separate processes, with PyIceberg as the writer, and NumPy, DuckDB and a BM25 of its own as the truth.
The builds were `10e1ae9e` and a slightly earlier one that also had `321e350d`, which [joins segments](indexing-cost.md#joining-in-place-of-building-again). The old build was `e9194374`.
**It found no wrong answer, and no kind of query with a recall under 0.95.** The scripts were not kept in the project.

## Recall

A joined segment has one typical length and one ordinary radius for inputs that may differ widely, and its centre may be a little off. The shapes aimed at both. The indexer's log told whether a merge joined or rebuilt.

The small tables ran on the earlier build. Each had 210,000 rows of 64 dimensions in episodes of 100, and then four commits of 41,000, of which three were merged.
Nine kinds had 15 queries each: examples from each merged commit and from the commits' ends, midpoints, random vectors, a filter of 2%, other episodes and `distinct_by`. The figures are those of the lowest kind.

| The commits | Metric | Merge | Before | After | Old build, after |
|---|---|---|---|---|---|
| Scaled by 1, 30 and 1,000 | l2 | Joined | 0.993 | 0.993 | |
| The same | dot | Joined | 0.98 | 0.98 | 0.993 |
| One scaled by 100; all rows scaled by 1e-12 | l2 | Joined | 0.993 | 0.993 | |
| A common offset of 300 times the spread | l2, cosine | Joined | 0.993 | 0.993 | |
| A last fifth that lies far away | l2 | Joined | 0.993 | 0.993 | |
| Each in a subspace of its own | l2 | Joined | 0.987 | 0.987 | 0.993 |
| 1% of outliers | l2 | Joined | 0.987 | 0.987 | 0.987 |
| Episodes from 40 scenes | cosine | Joined | 0.987 | 0.98 | 0.987 |
| 12% of null vectors | cosine | Joined | 0.993 | 0.987 | 0.987 |
| Noisy retakes of the first commit | cosine | Joined | 0.993 | 0.993 | |
| Exact copies of it | l2 | Joined | 1 | 1 | |
| Other radii; still episodes; episodes that go on in the next commit; clips of 10 rows | cosine | Joined | 1 | 1 | |
| Drifting to either side | dot | Rebuilt | 0.993 | 1 | |
| Drifting far | l2 | Rebuilt | 1 | 1 | |
| A last fifth of noise | cosine | Rebuilt | 1 | 0.98 | |
| 2 streams in turn | cosine | Rebuilt | 0.993 | 0.987 | |
| 41 streams in turn | l2 | Rebuilt | 0.993 | 0.98 | 0.98 |

Up to four counts within `max_distance` were checked before and after each merge, and all were exact.

The large tables ran on `10e1ae9e`. They had 1,405,000 rows of 96 dimensions, most of them from 33 commits. Each had three joins of 280,000 rows, and then a join of 810,000 that took in two of those. Fourteen kinds had 10 or 20 queries each.

| The commits | Metric | Lowest kind | Old build |
|---|---|---|---|
| Scenes of differing tightness | cosine | 1 | |
| Drifting to either side | dot | 0.995 | |
| Three in four scaled by 20 | l2 | 0.99 | |
| One in four with nine times the radius | l2 | 0.98 | 0.98 |
| All shifted a little, under a common offset | cosine | 0.975 | 0.98 |

So few queries cannot show a loss of a point or two. Midpoints were the lowest kind in most tables.

## Exact answers after a merge

Twelve runs each compared about 110 results with a scan after the merge, and again after a further delete, a compaction and an alter. They covered filters on scalars, structs, maps and lists, the files and positions of hits,
aggregates, orders, words, phrases, BM25 scores and examples by position. Some columns were wholly null in one input. All were equal, and `lakepin verify` passed.

| Before or around the merge | Merge |
|---|---|
| Deletes, and a compaction that puts all inputs into one file | Joined |
| Promotions of an int, a float and a decimal's precision between the commits | Joined |
| A delete while the merge is due, also with the indexer killed | Joined |
| An alter just after it, twice | Joined |
| A new scale of a decimal, before the merge or while it is due | Rebuilt |
| A column removed and added again, columns listed in another order, or added ones | Rebuilt |
| A list with elements as a filter column | Rebuilt |

One more run had position and equality deletes before and after a join, a rollback to before it, a return, and a search of each of its ten snapshots. Its rows and counts were right too.

## Joins, distinct values and clips

These ran on `10e1ae9e`, with two nodes. On three seeds, 338 random filters over four joined tables equalled DuckDB's in their counts and rows, and so did the groups, aggregates, `count(DISTINCT …)` and facets of 322 of them.
The keys were integers, strings, pairs and floats with NaN and -0, and all had nulls. Over 150 random searches for clips, of which about a third had hits, equalled a naive search. Both ran before and after deletes, with an emptied table, and under a kept name.

Single checks also passed: 120,000 keys, a key within a struct, a join of a table with itself, `max_distance`, sums that overflow, 22,157 clips over several pages, and the extremes of `order`.
Later pages kept their first page's answer through deletes, appends and a rename in the other table, and a kept export repeated. A key that came twice was refused.

Two small things break no promise:

- A joined column in `clips.steps` or `vector.like` is refused as an unknown column, whereas `order_by` says where joined columns may stand.
- On doubles, `within` means `end <= start + within`. So 0.1 and 0.4 are within 0.3, although their difference as doubles is larger.

## Not tried

- An alter that arrives in the middle of a join. Both attempts came just after it.
- Real embeddings, more than 96 dimensions, segments that spill to disk, commits under 35,000 rows, and a directory that is trained again between the commits.
- Indexes of earlier releases as inputs, faults of the store or of query nodes, joins in `mine` or in batches, access policies, and any timing.
