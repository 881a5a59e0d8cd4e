# B84: the status offered snapshots that cannot be searched

**Found by** a model tester. An error also advised `--filter`, which replaces all filter columns.

**Cause.** The status listed the newest snapshots of `main`, also those from before `index create`.

**Fix.** It leaves those out. The error advises `--add-filter`.

**Test.** `test_every_snapshot_in_the_status_can_be_searched`.
