# A table on only some of a thousand nodes

## The problem

Every node owned some of every table. On 2,000 segments, a model tester measured 25 CPU ms a query on four nodes of 0.4.0, 121 on 300, and 540 if all 300 coordinated.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Widen a table as its load grows | All nodes must agree on the load, and a query's cost grows with it |
| Cut the ranking of the nodes into groups | One lost node shifts every later group, and a lost tenth replaces them |
| Divide the nodes evenly into whole groups | Losing one of 32 nodes would turn two groups into one, and move half of the table |
| Give each node of the home its own followers | A last group that is not full relieves only some nodes |
| A home by the bytes, and groups whose seats share one placement | Chosen. A group of any size relieves the whole home, and a lost tenth moves under a tenth of the others |

No node knows the cluster's load. A coordinator multiplies its own by the number of nodes, and keeps to one group so that it needs few connections. A wrong guess costs a declined call.

## Figures

`bench/many_nodes.py` at 2cd8640c, on a quiet 32-core AMD EPYC, with 2,000 segments and 20 queries a second. Each column is one run. Data files still lay on all nodes.

| | 4 nodes | 1,000 nodes |
|---|---|---|
| CPU ms a query, beyond idling | 8.1 | 33.0 |
| p99, ms | 128 | 167 |
| The same while a tenth are killed, with no failure | | 384 |
| Until all serve a commit, s | 1.6 | 2.7 |
| Times that its bytes left the store | 1.7 | 2.6 |
| A node's threads and MB | 45 and 88 | 9 and 18 |
| Idle cores | 0 | 1.7 |

That is 4.1 times the CPU time, and the target is three. Each coordinator gets a query in 50 s, so most queries probably open all their connections. A thousand nodes that must all hold segments were not run.

Two findings came from forty nodes. The TLS library's first choice of key exchange was P-384, which took about a fifth of the CPU time, so peers now use X25519. And over half of a starting node's 44 threads were for its copies, which now share four.

## What grew with the nodes

Eighty nodes each coordinated one query in turn, five times over. This is one run of an optimised build without LTO, on 32 cores with a load of about 230.

| A node's query | First | Second | Third to fifth |
|---|---|---|---|
| CPU ms on all nodes, beyond idling | 36 | 18 | 15 to 20 |
| Connections opened | 10.3 | 1.3 | 0.4 at most |
| Page faults | 210 | 30 | 25 to 35 |

So the connections were half of the cost, and among a thousand nodes they ended after a minute or two, before the node's next query. A node now keeps them to its tables' homes. On sixty nodes and 400 segments, a first query then opened 0.1 connections and took 9 CPU ms, and later ones 11 to 20.
Passing a query on to a node of the home would also have saved the coordinator's cold caches. It was not built, since every answer would cross the network twice, and two nodes would admit and record each query.

## A thousand nodes again

A profile of eighty nodes was flat, and its largest part was waking threads. Three costs grew with the nodes. They were removed together, so none has a figure of its own.

| Cost | Change |
|---|---|
| A call searched all groups for its own node, which took about 0.1 CPU ms a query on eighty | Two binary searches |
| By reading: after each change of the members, a node's next call placed all parts anew, only to learn whether the node has a seat | A call needs only the spread |
| A caller's clock of silence ticked seven more times after its last reply. Four nodes share those ticks among their queries, and a thousand do not | It rests after one |

The benchmark had measured idling before the load, when four nodes may still be copying. It now does so afterwards.

These are single runs at 4a1ac888, built by `cargo install`, on a quiet machine with 32 cores. No query failed, and all 286 checked answers were right.
The first had `--warm-up 15 --seconds 25 --check 3`, and the others `--rate 10 --warm-up 5 --seconds 30 --check 3`. [The manual](figures-of-0.5.0.md#a-thousand-nodes) has the figures with targets.

| `--cache-scale` | 80 | 5 | 2 |
|---|---|---|---|
| All are ready after, s | 47, and 44 in another start | 37 | 34 |
| Idle cores | 1.6 | 1.8 | 1.7 |
| Store reads a query | 5.4 | 125 | 159 |
| Median latency, ms | 111 | 331 | 318 |
| Cores in use while a tenth are killed | 5.4 | 9.2 | 9.9 |
| A node's open files, at the start and at the end | 69 and 73 | 65 and 242 | 63 and 247 |

A query took 16.5 CPU ms at 20 a second, and 12.9 at 100. Four nodes took 13.9 at 20 on that machine, but with 11.8 store reads a query they were probably still copying, which would flatter the ratio.
Their run ran out of time there. On a busy machine, without LTO and with `--warm-up 30`, they took 9.7 at 20 and 7.0 at 100. So the ratio is 1.7 at 20 and 1.8 at 100, or 2.0 against the 8.1 above. Most of the gain is probably that of the kept connections.

**When all nodes hold segments, the p99 is missed by far.** No profile was taken at that size, and there are two likely causes.
The directory's largest object has 17 MB and fits no disk, which would explain the store reads. And a coordinator that gets a query in 100 s must connect to nearly every node that it asks.
A hundred nodes with the same caches and a tenth of the table had 4.7 reads, 48 CPU ms and a p99 of 320 ms on a busy machine.
The next steps are runs that are divided among nodes, and passing a wide query to one of a few nodes that stay connected to all.

## What is left

A sudden load falls on the home until a group has copied its replica, which takes minutes for a large table. One heavy query or batch uses the cores of one group only.

## In detail, as of commit 6fa6e016

### Placement

Nodes tell each other their name, zone, caches and cores, and whether they are joining, serving or leaving. Each computes the same placement from that and the version.

A table lies on its *home*: at least 16 nodes, and as many as it takes for their disk caches to hold three times the index and their memory caches half of it.
Within the home, rendezvous hashing of the nodes' names gives two *owners* to each segment, run and copy of a [stripe](directory-of-cells.md#serving). The owners cache that item and answer calls about it.
They lie in different zones, unless one zone has over two thirds of the nodes. A node that already owns its share is passed over. When a node joins or leaves, little more than its own share moves.
A segment's owners also fetch its rows.

An item's *route* is the list of nodes that may be asked about it: its owners, then its former owners, and then the nodes that rank next in the hashing.
A former owner keeps its copy and answers until the new one is warm, also while it is leaving. While nodes join or leave, a new segment is also copied by one of the owners that it would have had before.

The other nodes form *groups* of the home's size. A coordinator takes its own load on a table for that of every node. If that would keep over a quarter of the home's cores busy, some coordinators ask a group first.
A group that is asked for two seconds copies one replica from the owners, and keeps it until it has not been asked for ten minutes. Until it is warm, the home bears the whole load.
Nodes stay connected to the homes of their tables, up to 64 peers, so that a query opens no connections.
