# H70: An overloaded cluster copies more

**Found** in [the run on a billion rows](../billion-with-marks.md). The nodes had planned about 460 GB. After two loads beyond their cores, of 55 s together, they planned 645 GB, which filled every disk.
The copying kept 12.6 cores busy while no query ran.

**Likely cause,** by reading. Since 9a73f9d1 a node copies a part whose calls it has kept declining, so that a segment with unsteady owners gets a third copy. Under overload every owner has a queue, so every part is sought elsewhere.
It may also be why refusals outlast a zone's return in `bench/event_targets.py`.

**Open, and without a test.** A schedule of the simulation should overload all nodes and bound the bytes that they copy. A further copy helps only if its node has cores to spare.
