# W101: among very many ties, the luckiest codes ruled out the hits

**Found by** the corpus, on `switch:l2`, which earlier runs had left out for its time. Release 0.4.0 has the same bounds.

**How it showed.** Half of the rows have one value that is a thousand times the length of the rest. At 500,000 rows, seven kinds of far query had a recall of 0.64 to 0.93, although the hits' cells were scanned. At 200,000 rows they had 0.96 or more.

**Cause.** In segments whose centre lies far from them, these rows' residuals are mostly their centroid's rounding, and their second layers err by far more than the rows differ. So 200,000 rows tied.
Bounds of 3.5 deviations fail for one row in 4,000, so more than ten upper bounds lay below every true score. That cut then ruled out the rows of other segments, whose codes were sharper.

**Fix.** Such a row's second layer gets the bound that holds for certain, as its signs have since [W89](W89-signs-of-a-centroids-rounding.md). The worst kinds have 1.000.

**What remains.** These queries read the true vectors of half of the table, as they nearly did before. Over 40,000 ties among rows that are not blurred could still do the same, if some have much sharper codes than the rest. No table of the corpus has that.

**Test.** `ties_among_rows_that_lie_closer_than_a_centroid_is_rounded`.
