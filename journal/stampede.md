# A new version on a thousand nodes

The targets: each new index byte leaves the store for query nodes at most three times, catalog reads do not grow with the
nodes, every node serves a version within 5 s, and an idle node takes at most 40 MB. `bench/stampede.py` measures them on
1M rows. Each figure is one run. "Served" counts from the index's commit, and includes asking every node.

## First design: each object has two relays

A node fetched a root or a file list from that object's two owners, and asked up to eight owners of the new segments whether
they were warm. At 200 processes and 200 queries a second on eight virtual cores (81b9842), that met every target: served
after 1.7 to 2.0 s, each object read twice, 15 catalog reads a second.

At 1,000 processes it failed in three ways.

| Seen | Cause | Change |
|---|---|---|
| On 32 cores that builds also used, the nodes were not ready after two minutes | Over 40% of their profile was foca's. It searches its whole list for each update, every node gossiped every newcomer, and every pulled list was applied whole | Members that are already known are skipped, and a newcomer is not gossiped while 16 updates wait. The pulls carry it |
| Idle, the nodes took 4.5 of 8 cores | A held call for news counted as unanswered, so each node pinged its watcher ten times a second | Such calls are marked, and cause no pings |
| After an append under 100 queries a second, one object left the store 1,003 times, and most queries timed out | A thousand new connections reached one relay at once. It fell silent for 200 ms, then the second did, and every node turned to the store | See below |

The last is the stampede itself, caused by the means against it: leaving a silent peer is right for a query, and wrong for a
read that all nodes make at once.

## Second design: everything goes through the watchers

Each node already has a connection to one of the table's three watchers. It now gets roots and file lists there, and waits
for the last watcher however silent. Only the watchers ask the owners whether they are warm, and the others wait for their
watcher. A version thus opens no connection for a node that owns none of it. The price is a third read of each root and
file list.

1,000 processes on eight virtual cores, at 81b9842 with "Send a new version through the table's watchers" applied.
The load was 50 queries a second, since idle nodes leave only five cores:

| Event | Served everywhere | New bytes read | Worst object | Catalog reads a second | p99 |
|---|---|---|---|---|---|
| Append | 3.3 s | 2.00 times | 3 times | 15 | 357 ms |
| Merge | 2.7 s | 2.00 | 3 | 16 | 189 ms |
| Compaction of the whole table | 3.6 s | 2.00 | 3 | 15 | 192 ms |
| Restart with empty caches | 16.2 s, from starting the first process | 2.15 | 19 | 36 | 224 ms |

No query failed. An idle node had 36 MB resident on average, of which 6 MB was its own and the rest the shared program. The
largest, an owner, had 46 MB. All together took 2.6 cores, which was not profiled.

With a9d2d5f's change added and 150 queries a second, the same machine was overloaded: the append was served after 3.7 s and
read twice, but most queries timed out, and the run did not finish.

## A thousand processes on 62 machines

The same build with a9d2d5f's change, 10 to 25 processes a machine, on [real machines](real-machines.md) that also ran the store.
The table had 4M rows, the catalog was PostgreSQL, and the load was 800 queries a second.

| Event | Served everywhere | New bytes read | Worst object | Catalog reads a second | p99 |
|---|---|---|---|---|---|
| Start with empty caches | 18 s | 2.00 times | 12 times | 28 | 554 ms |
| Append of 200,000 rows | 2.6 s | 2.00 | 3 | 14 | 332 ms |
| Merge | 1.4 s | 2.00 | 3 | 15 | 504 ms |
| Compaction of the whole table | 2.5 s | 2.00 | 3 | 14 | 553 ms |

No query failed, and none of 150 checked answers was wrong. In most seconds of the compaction the p99 was 150 to 200 ms. The slow
ones are mostly the first five to eight of each load, in the merge as well. The cause was not found; nodes that open
their connections are a guess. Another test's full scan used the same machines during the start.

## What is still missed

- At 800 queries a second, the p99 was over 400 ms in three of the four events.
- A restart is not within 5 s, and some objects are read more than three times. A node waits at most 10 s for the members to
  settle, and the start took longer, so some nodes probably act on part of the list.
- Each starting node reads the catalog once, so that neither a peer nor a client can tell it where a table lies. That read
  does grow with the nodes.
- A thousand separate machines were not tried.
