# W230: a window on floats lost an edge frame

**Found by** a model that tried the product as a new user, at bb048b95.

**How it showed.** On a float32 `timestamp` with ten frames a second, 15 of 130 windows of one second lacked a frame that `BETWEEN` finds.

**Cause.** The bounds were the hit's binary value plus and minus `around`, in doubles. The float 1.1 is 1.10000002, so its window began above the float 0.1.

| Option | Result |
|---|---|
| Work in the column's precision | 1.1 less 1 is still 0.10000002 |
| Work in decimal on the printed value, and cast as a literal is cast | Equals `BETWEEN`. But at 30 frames a second, frame 32 prints as 1.0666667, and its window begins above frame 2, 0.06666667 |
| Take every number that rounds to the hit's value | Loses no frame, but a window of 0.5 around the float 16777218 holds its neighbours, which are 2 away |
| The second for a whole value or one of up to 6 digits, 15 for a double, and the third for any other | Chosen. Those digits always survive rounding, so such a value is what was written. A longer one may not be |

**Twins.** Doubles had the same fault. A hit at infinity or NaN stood alone, where `BETWEEN` finds its equals. An infinite time was near the last finite ones. Integers, decimals, dates and times were right. A window on a time of day does not wrap at midnight, where DuckDB's bounds would and find nothing.

**Tests.** `tests/test_windows.py` compares each type with DuckDB, and fails without the fix. Unit tests cover eight frame rates and the nanosecond types.
