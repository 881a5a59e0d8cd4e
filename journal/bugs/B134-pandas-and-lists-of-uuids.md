# B134: pandas and lists of uuids (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** `to_pandas()` fails for a list of UUIDs.

**Cause.** It hands PyArrow a nested extension type.

**Test.** It has none yet.
