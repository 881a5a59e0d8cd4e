# B25: nodes with crowded disks once read the index again and again

**Open.** It was seen once, has not been reproduced, and its cause is unknown.

**Found by** the full CI at `68b6c5f`, on a machine with a load of 70.

**How it showed.** In `test_nothing_is_copied_again_when_only_some_second_copies_fit`, two nodes read 245 MB of a 12 MB index in the second 12 s. The test allows 120 kB. One node's cache file had reached its full size. Neither node logged a warning, or suspected the other before the shutdown.

**Ruled out.** The watchdog of H22 warns when it gives up on a disk, and it did not. The change to the cache in `cf059d7` was not in that commit. The code that plans, copies and routes was that of 0.3.0.

**Tried.** 50 runs of the test passed, 8 of them on 0.3.0, and 34 with 36 copies on eight cores. Two more of those were cut off after 70 s. In 56 runs of the same queries, of which 20 paused one node or starved it of its core, no index byte was read after the first 6 s.

**Leads, from reading only.** A finished copy rests for 5 s, so repeating it cannot read that much. But a copy that a new plan cancels does not rest. And a second owner that lacks a segment reads it for each query while the first owner seems slower than the store.

**Tests.** That test now prints both nodes' metrics when it fails, which tells which node read, how often, and whether it declined calls.
