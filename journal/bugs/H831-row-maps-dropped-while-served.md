# H831: a full disk dropped the row maps that queries were reading

**Found by** a model that traced the slowest queries of the main job in a fleet's order, once H830 was fixed.

**How it showed.** While a compaction's version was being prepared, most scans read a few kilobytes from the store, and took 200 to 270 ms. At 0.18 of the benchmark's size that lasted half a second.

**Cause.** A compaction gives a segment a new row map. Its second owner then took the old one for a left-over copy, and dropped it for room, although queries were still on the old version.
A segment counts as warm without its row map, so the node kept taking calls. The owners of runs had the same fault.

By reading, it had a twin. The new map ranked behind all the spare copies that a node held, so a disk that lacked room might never have taken it.

**Fix.** A row map goes before all spare copies, and that of the served version stays until queries have left it (`Role::of_row_map`).

**Cost.** Row maps take up to 2% of a segment's bytes. A node that lacks room for a second copy may now hold its row map in vain.

**Test.** `a_full_disk_keeps_both_row_maps_of_a_spare_segment` checks the plan. No test shows the reads on real processes.
