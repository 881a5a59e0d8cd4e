# Evidence that does not grow by chance

[A search](searching-by-marks.md#how-a-search-chooses-cells) stops when a curve, which it has fitted to its best cells, expects few hits in the others. Two tests could overrule that curve, and each had a fixed threshold.
One was too high for a few blurred frames ([W601](bugs/W601-blurred-frames.md)). Chance reached the other ever more often as a table grew ([H456](bugs/H456-short-vectors-on-billions-of-rows.md)).
