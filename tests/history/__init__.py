"""Records what clients see while the table changes and nodes fail, and checks it afterwards.

`run` drives a `rig` of real processes with a `writer`, `clients` and `faults`. They leave a
`record`, which `check` holds against the promises with the help of a full `scan`.
"""
