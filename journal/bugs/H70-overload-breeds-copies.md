# H70: An overloaded cluster copied more

**Found** in [the run on a billion rows](../billion-with-marks.md). The nodes had planned about 460 GB. After two loads beyond their cores, of 55 s together, they planned 645 GB, which filled every disk.
The copying kept 12.6 cores busy while no query ran.

**Cause.** Since 9a73f9d1 a node copied a part whose calls it had kept declining, so that a segment with unsteady owners got a third copy. It could not tell why a call came.
Under overload many calls only flee a queue, so nearly every part was sought somewhere.

**Fix.** A call says whether it is [a detour](../detours.md), and why. One around a queue changes nothing that a node holds. A third copy is made only if both owners keep stalling, and the mean call waits for under 10 ms.

**Test.** `an_overload_of_all_nodes_breeds_no_copies` in `crates/serving/tests/simulation`. In its 20 s the nodes copied 45 to 48% of the index before, and copy 7% now, which is the share of the segments with two stalling owners.
