# Merging segments

## The problem

A commit a second makes a segment a second. Their number must stay logarithmic, without delaying fresh files,
while deletes and compactions change the very rows that are being merged.

## Rebuild, or reuse codes

Segments of ordered rows have since been [joined with their codes](indexing-cost.md#joining-in-place-of-building-again). The others are still rebuilt.

| | Rebuild from Parquet | Reuse codes |
|---|---|---|
| Code | The builder that new rows use | A second builder for each of the vector, text and filter parts |
| Codes | Against each cell's own centroid | Against a global mean in every segment, merged or not, which costs about a bit |
| CPU a row | As for indexing | Saves the scan and quantising; cells must still be trained |

Only the rebuild was built and measured. Appending 3.2M rows at 200,000 a second took 92 CPU s with all its
merges, against 17 CPU s a million for a first indexing on the same busy machine: 1.7 times the work. Reuse
could save part of the 0.7, and would make every query pay for it.

## The policy

Tiers by live rows with a fan-in of eight, and a size limit that doubles with the table. Simulated, with merges
finishing at once (`cargo test -p lakepin-indexer segments_stay_few -- --nocapture`):

| Commits | Table | Most segments | Rewrites a row |
|---|---|---|---|
| 10,000 of 10 rows | 100,000 | 29 | 4.3 |
| 600 of 200,000 | 120M | 60 | 2.0 |
| 10,000 of 1 to 250,000 | 830M | 119 | 2.2 |

A merge needs three inputs or more, so that doubling the limit does not rewrite the whole table. The price is
that a segment of a third of the limit counts as full. The first guess was that no run would pass 100
segments; the true bound is three times the table over the limit, plus seven a tier, and the test asserts that.

## Changes during a merge

| Option | Trouble |
|---|---|
| Discard the merge | A table with steady deletes never merges. |
| Replay the commits in between | A second way to apply each kind of change. |
| Match fingerprints against the inputs as they are now (chosen) | One more pass over the merged rows' hashes. |

The match runs in the background. If the inputs change again meanwhile, the second match runs between two
steps and delays them, since otherwise it might never win.

## In detail, as of commit 6fa6e016

### Segment sizes

| Segments from | Rows |
|---|---|
| A first indexing | Half of the limit, up to the limit |
| A commit | Up to 250,000, and more if the commit has over 32M rows |
| A merge | Those of eight segments of similar size, or of at least three that together reach the limit |

A segment that has a third of the limit counts as full, and is not merged again until the limit grows. In a table of many segments, up to 64 wait for a merge if that one merge then makes a full segment.
A segment in which over half of the rows are deleted is rewritten alone.

The limit on a segment's rows starts at 62,500 and doubles as the table grows: 1M for 10M rows, 4M for 100M, and 16M from a billion on. It is lower if
`--max-segment-rows` says so, or if one such build would take more than half of the planner's `--memory`:
1M rows of 256 dimensions need 1 GB, and 16M of 768 need 7.7 GB. Merges read the rows again from the table's files.
After a compaction that sorts rows across many segments, each merge therefore reads every file that its rows went to. Give all indexers the same `--memory`:
if a planner's limit is over three times the size of the segments, it merges them all.

Long texts make segments smaller. A build starts another segment once its text takes 128 MiB of memory, or 200 bytes a row if that is more.
What its filter columns take beyond 150 bytes a row counts as text, so long strings, lists and maps do the same.
PyIceberg puts up to 20,000 texts in one page, which a scan holds whole. Files whose pages take over 64 MiB wait their turn for a quarter of `--memory`, and one of them may always be read.
Each segment records what its text took, and a merge takes only as many as fit in half of `--memory`.

Runs of [the directory](directory-runs.md#building) and levels of [the directory of cells](directory-of-cells.md#building) are built from the segments
within seconds, and no commit waits for them.
