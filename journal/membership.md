# Membership and placement

**Part of the code that this entry describes has been deleted.** [Placement](placement.md) replaced its bound on load.

## Finding each other

A thousand nodes may start at once, and a node that believes in a small cluster takes on too many objects and reads them
all from the store. So the list must fill in seconds, and then cost nearly nothing.

SWIM (foca) detects failures at a fixed cost a node. Reading its source showed four gaps, each closed around it:

| Gap | Remedy |
|---|---|
| A newcomer learns one packet of members for each announcement, by default one in 30 s | Every packet carries a digest of the sender's list. A node that sees another digest pulls the whole list, at most twice a second |
| An announcement must name the receiver's own address, which a DNS name or `localhost` may not | Joining is a pull, which names no receiver |
| A first node that restarts has nobody to join, and drops the pings that are meant for its last life | Any authentic packet makes its sender a member, and its digest causes a pull |
| After a partition each side lists the other as down, so merging lists would remove live nodes | A member that a list has down is asked, and has 3 s to deny it. A node that lost everyone forgets its verdicts |

foca alone was not measured at this size. Pulls use UDP and not calls, so the protocol is one state machine with no socket
or clock, and its tests run partitions, pauses and wrong clocks on a seeded network.

`lakepin cluster --nodes 1000 --indexers 0`, two runs of a development build, on 32 shared cores under a load average of 50:

| Event | Result |
|---|---|
| All nodes listen | after 1.4 and 4.8 s |
| All list all | within 2.6 s more, which includes asking each |
| Idle, with no indexed table | 1.9 cores in all; 25 to 29 MB resident a node, of which 5 to 6 MB is its own; 9 threads with jemalloc |
| SIGTERM, until all have dropped the node | 1.9 s |
| SIGKILL, until all have dropped the node | 15 s |

The last is slow on purpose. Dropping a node moves its objects, and queries do not wait for it: they avoid a peer as soon
as [calls](peer-calls.md) find it silent.

## Who owns what

Plain rendezvous hashing is uneven where there are few items a node, and the fullest node sets the latency. The usual bound on
load comes from the total weight, so every new segment changes it and may move a large old one. So at first the bound for an item
came only from the items before it. Segments are listed oldest first, and ingest and merges change the end of the list, so
the large ones stay.

| Equal items, nodes | Fullest node, bounded | Unbounded | Moved by one more node (least possible) | Time, two owners |
|---|---|---|---|---|
| 10, 3 | 4 | 4 | 3 (2 or 3) | 0.05 ms |
| 2,000, 10 | 216 | 216 | 283 (182) | 0.4 ms |
| 2,000, 1,000 | 2 | 7 | 24 (2) | 8 ms |

The extra moves looked small here, with 200 items a node. With ten they were four times the least possible, and
[the usual bound replaced this one](placement.md).

Figures: `cargo run --release -p lakepin-cluster --example costs`.
