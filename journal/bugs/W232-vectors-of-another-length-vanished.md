# W232: rows with vectors of another length vanished from answers

**Found by** a model that read the code of bb048b95.

**How it showed.** A column is searched by the length that most of its vectors have. Other rows were missing from hits and counts, and only `index status` and `doctor` said so. Once a new model's vectors were the majority, all the old rows went the same way.

**Fix.** Each answer to a vector has `left_out`, with the exact number of such rows in its snapshot. The command line prints it, Python warns with `RowsLeftOut`, and the web page shows it beside the count. A query with a vector of the other length was always refused.

| Which length is searched | Why it won or lost |
|---|---|
| The first that was seen | One bad first file would hide the table. A rebuild could choose another, so the table would no longer be the only copy |
| One that the operator declares | It needs a flag and an alter, and the answer would still have to count the others |
| The query's own | Nothing would be out of reach, but it needs a directory of cells for each length, and the same count |
| The majority's | Chosen. It follows from the snapshot, but for a tie. After a change of majority, old vectors are refused and new ones get the count |

The count covers the whole snapshot and not only the rows that pass the filter. The root holds that number, except for segments with both dead rows and rows without a vector, which their owners count once for each version. A count under the filter would search up to half of the table for each query during a change of models. A table with one length pays nothing.

**Twins.** Null, empty, non-finite and zero vectors are no vectors, as the docs say, and are not counted.

**Tests.** `tests/test_left_out.py` and `tests/web/test_left_out_rows.py` fail without the fix.
