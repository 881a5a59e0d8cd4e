# B25: an idle table kept the disk from one in use

**Found by** the full CI at `68b6c5f`.

**How it showed.** In `test_nothing_is_copied_again_when_only_some_second_copies_fit`, two nodes read 245 MB of a 12 MB index in 12 s. The test allows 120 kB.
Fifty runs of that test alone passed.

**Cause.** The tests of that file share a lake, so in a full run the nodes also served two earlier tables, each with one segment of 11 MB. Whether such a segment fitted a disk of 12 MiB depended on who owned the data files, and so on random ports and names.
Among the segments that a node owns first, the plan preferred those that it held. The idle segment thus kept the disk for good, and every query on the third table read 2 MB from the store. The machine's load had nothing to do with it.
With the two tables added, 1 of 16 runs on a release build showed the same 2 MB a query, and two more did so for some seconds.

**Fix.** Within a role, the plan now prefers the parts that the node was asked about in the last ten minutes, and only then those that it holds.

**What was not chosen.** Counting only the calls of the last 2 s would have two tables that are used in turn copy their segments at every turn. Putting use before the role would let a busy table's second copies evict a quiet table's only ones.

**Cost.** Where the disks cannot hold even the first copies, a query for a missing segment now has it copied if an idle one can make way. A segment is displaced at most once in ten minutes.

**Tests.** `test_a_table_that_nobody_asks_about_gives_its_disk_to_one_in_use` in `tests/test_node_caches.py`, and `a_part_in_use_displaces_an_idle_one_and_no_other`. The test that first showed it is unchanged, and passed 24 of 24 runs beside the two idle tables.
