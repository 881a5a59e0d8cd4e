# Merging segments

## The problem

A commit a second makes a segment a second. Their number must stay logarithmic, without delaying fresh files,
while deletes and compactions change the very rows that are being merged.

## Rebuild, or reuse codes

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
