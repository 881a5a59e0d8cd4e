"""Runs lakepin with its default timings, and judges nothing. A run leaves these in its folder:

- `queries.zst`: what clients sent and got back.
- `events.zst`: each state of the catalog, statement, command, fault and crash.
- `scans/`: Spark's scan of each snapshot.

All times are from the machine's monotonic clock.
"""
