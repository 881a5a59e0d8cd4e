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

## A thousand machines

At facba00: 998 query nodes on virtual machines of one core, one store machine that also ran the indexer, 4M rows in 14 segments,
and PostgreSQL. The machines' tunnels share that one core, and delay the first packet to a new peer by up to seconds.

The start went well. Within a minute, the five nodes that were asked knew all 998 and served the table. The index had left the
store 2.04 times, and 2 of 70 objects more than three times (17 at most).

**At 800 queries a second the service collapsed.** On those five nodes, about 90% of the queries passed their deadline. The load's
own report was lost, since its check could not read the table in time.

| Seen on each of the five | Cause | Change (9ec94b5) |
|---|---|---|
| 1,400 to 3,500 suspicions, and 150 to 300 MB of index asked of the store. It sent 28 GB of old objects in all | Every query asks the same 14 owners, which fell silent for 100 ms. A coordinator with under one query a second cannot learn that they are congested, so it took them for dead and stood in | Among more than 16 nodes, a coordinator stands in only for owners that have failed |
| One new object left the store 1,082 times, and three of the five read the catalog 250 to 360 times | The watchers seemed silent too | A node waits for its watchers until its news is 5 s old |

One machine shows the same when it is overloaded on purpose. Nearly every query fails on both builds, but only the first floods the store:

```sh
bench/stampede.py target/release/lakepin --nodes 300 --cache-scale 150 --rate 400 --events append --cores 0-1
```

| One run each | Old objects read | Reads of each new byte | Worst object |
|---|---|---|---|
| ab59fbe | 11,805 MB | 4.0 | 10 |
| 9ec94b5 | 451 MB | 2.0 | 42 |

Whether one core can carry an owner's 1,000 calls a second through that tunnel is not known, and the machines could not be had
again. Suspicion had just been shortened from 150 to 100 ms, which probably made this worse than on the 62 machines.

## One machine at 800 queries a second

1,000 processes on 32 quiet cores, alternately, three runs each. At ab59fbe two runs collapsed so far that the load could not reach the
store. At ebfacf7 none did, and [later figures](earlier-figures.md#a-thousand-nodes) are alike.

The first append was the exception: in 8 of 10 runs on that kind of machine, 12 to 229 queries failed. The nodes suspected each other
39,000 to 199,000 times, and the kernel sent 5,000 to 7,500 connection attempts again. On two other machines no query failed.

| Guess | Why it was wrong |
|---|---|
| The 10,000 connections that open when the load starts | Timed alone, that load has a p99 of 131 to 137 ms, and the append after it failed as before |
| Connection attempts that the one kernel loses | Two runs without any failure sent 5,600 of them again |
| Anything about the append | Sampled every 0.6 s, the machine was nearly full from the load's first moment, before the commit |

A profile of the whole machine then showed codes being decoded and scanned, at 26 to 38 CPU ms a query against 8.5 in the load before.
It was the [recall sampler](sampled-recall.md#one-budget-for-the-cluster): 30 s after its start, each of the thousand nodes sent an
exhaustive search to the owners of nine segments. The append merely came at that time. With one budget for the cluster, alternately:

| Three runs each | Failed queries | Worst p99 of an event | Old objects read |
|---|---|---|---|
| 9d982ba | 0, 3,083 and 2,303, now mostly in the merge | 170 ms, and twice none | 0, 356 and 398 MB |
| cb9f2f4 | none | 142, 141 and 147 ms | none |

The host was short of processors in the two runs that failed, and in the last of those that did not. Four more runs of 9d982ba on a quiet
host failed 11 to 77 queries. The sampler probably also explains the slow first seconds on 62 machines, and much of the collapse on 998,
where every node was past its 30 s when the load began. Neither could be run again.

## What is still missed

- A p99 under 400 ms in every event, at 800 queries a second, has not been seen on several machines.
- A restart is not within 5 s, and a few small objects are read more than three times. A node waits at most 10 s for the members to
  settle, and the start took longer, so some nodes probably act on part of the list.
- Each starting node reads the catalog once, so that neither a peer nor a client can tell it where a table lies. That read
  does grow with the nodes.

## In detail, as of commit 6fa6e016

### A commit

1. One indexer is the table's *planner*. It reads the manifests in which the new snapshot differs from the last version.
2. The indexers build segments and page maps for the new data files, and record deleted rows in masks. Rows that a compaction moved are not
   indexed again: their segments only get new row maps, which hold the rows' new addresses.
3. The planner [proves by one sum](many-files.md#data-files) that the version covers each file of the snapshot. It then publishes the root by one conditional
   write of the state file. Only `lakepin verify` checks each row.
4. Three query nodes, the *watchers*, poll the catalog and the state file. The other nodes get their news from those three, and each root as its difference from the last.
5. The nodes that own the new segments copy them to disk. Queries move to the new version when the copies are complete, or after 5 s. They wait only 1 s for a last node if all others are done, and not for a disk that has left a write unfinished for 1 s.
   A merged segment of over 128 MiB is *announced* first: the root names it, but queries do not use it for as long as a copy would take
   at 100 MB/s. Its owners have cached it by then.
6. A few seconds later, the indexers add the new segments to [the directory](directory-runs.md#runs) and to [the directory of cells](directory-of-cells.md#what-it-holds).
   Until then, every query asks those segments directly.

### Freshness

A node serves a version only if it can prove that its snapshot was the table's head within the last 55 s. Otherwise it refuses queries. The rest of the promised 60 s is for the query itself.
The proof uses only the node's monotonic clock. Two kinds of catalog read show that a snapshot was the head at the time of the read or later: one that
showed it as the head, and one that was made before it was committed. If the machine is suspended, the node discards all its proofs.

Most nodes do not read the catalog, but ask a watcher. The watcher says how old each of its reads is, and the receiver counts that age back from the moment at which it sent its call.
A delay on the network can therefore only make a proof look older than it is.

A node takes another's word only if both read the same catalog: they name it alike, or both have seen one commit appear at their addresses. Until then it reads the catalog
itself, every 5 s and whenever a watcher shows something new. A node on a clone, or on a catalog that was left behind, therefore changes no other node's answers, unless its address is spelled the same.

A query that names a snapshot asks one more watcher every half second, and then its own node's catalog. A node that has yet to open a table refuses its peers' calls after half a second.

A watcher whose own reads are over a second old asks the other watchers. When all watchers are 5 s behind, the other nodes try the
catalog themselves, about three of them in each 2 s. A node that reaches it stands in for the watchers, so one node with access to the catalog keeps the whole cluster fresh. However many
queries are waiting, a node has at most one read of a table under way, and starts at most five a second while they fail.

Each node opens every table itself, since no peer may say where a table lies. The watchers let twelve nodes do so at a time, and each then closes its connection to a SQL catalog.
