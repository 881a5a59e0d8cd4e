# H830: a node read the store for a copy that it had just dropped

**Found by** a model that traced the slowest queries of the main job in a fleet's order, at 5183bda3.

**How it showed.** Once the disks were full, each few versions brought a burst of about 150 ms in which most scans took a wave of reads, or two. Those were most of the queries over 200 ms.

**Cause.** A new version moves some parts, and a full disk drops their old copies at once. But a node that had found a part warm took calls for it for 250 ms without looking again. So it read the store, where it should have declined, since another owner had the part.

**Fix.** That finding now lapses as soon as the disk has dropped anything (`mount/recent.rs`).

**Cost.** While a full disk is being written, each call looks its parts up again.

**Test.** `a_part_is_checked_again_after_a_while_or_an_eviction_and_an_unknown_one_always`. No test shows the burst on real processes.
