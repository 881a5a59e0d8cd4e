# W113: two leftovers of W107's fix (open)

Both were found by reading, and neither has been shown or has a test. W107's entry has the fix, and [definitions](../definitions.md) the model that should replace it.

- The planner dies while an alter takes over, a snapshot is kept, and the alter is then called off. The tag keeps the definition that never served.
- The index's folder is lost, its state is rewritten from a record that is older than a takeover, and the user alters again during the rebuild. That withdraws a takeover that did serve, so the snapshots of that time get the older definition. W107's fix made this possible.
