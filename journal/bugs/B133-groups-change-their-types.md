# B133: groups change their types (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** Groups in CSV, Parquet and Python can change their types, and CSV does not guard their texts against formulas.

**Cause.** The command and the client guess types from JSON. A binary key becomes Base64, a mean of NaN a text, and the text `NaN` a float.

**Test.** It has none yet.
