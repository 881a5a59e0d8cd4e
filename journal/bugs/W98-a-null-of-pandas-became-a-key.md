# W98: a null of pandas became the key `nan`

**How it shows.** `lakepin.example` of a row from a data frame picked the row whose key is the text `nan`, `NaT` or `<NA>`, where the frame had a null. Without such a row it was refused.

**Cause.** Every value but `None` was written as its text.

**Fix.** These three are null, as they are in a frame that is given to `batch`. A scalar of Arrow keeps its NaN. A row may also be a `Series`.

**Tests.** `test_a_null_of_pandas_picks_the_row_without_a_key`.
