# Outages, the catalog's load, and idle tables

Release 0.4.0 refused every query a minute into an outage of the catalog or the indexers. A hundred nodes kept a stalled catalog down, and 300 starting ones drew 5,575 refusals from PostgreSQL.
Fifty idle tables cost 1,080 store requests and 1,240 catalog transactions a second. The figures below are single runs on a busy machine, unless they say otherwise.

## Staleness

A node already proved when its version was last the head. `max_staleness_ms` only compares that proof with another bound. Three things had to be added.

- Reads are remembered for up to a day, from the one that proves the newest version on. A version from the middle of a backlog thus gets its own age, and not the age of the outage.
- A watcher works out from the table itself whether a rollback has abandoned a recent version's snapshot, since no indexer may run. It needs an older snapshot on `main` as evidence, because an expiry can also cut a line.
- `exact` falls back on the mounted version that last answered for that id. Any mounted version of the snapshot would not do: a kept tag's may have another definition.

Serving a mounted version without asking the catalog would be simpler, but an expiry or an alter would then go unnoticed in good health. The first draft took 3 s without news for an outage. A healthy node at an address of its own hears only every 5 s, so it is 10 s.

If all nodes start while the index is behind, none has a proof. The snapshot log could give an age, but only by the writers' clocks, so they refuse.

## The catalog's load

| Option | Verdict |
|---|---|
| A watcher hands the table to its peers | Not built. A peer could then tell a node where a table lies, and credentials would travel between nodes |
| Starting nodes wait for a time that grows with their number | Not built. Any pace is too slow for a quick catalog, or too quick for a slow one |
| Starting nodes queue at the watchers, twelve at a time | Chosen. The catalog's own speed sets the pace |
| In a stall, about three nodes in each 2 s may try, by their own clocks | Chosen. It needs no watcher to answer |

| `tests/test_catalog_load.py` | 0.4.0, 20 nodes | 0.4.0, 40 nodes | 20 nodes | 40 nodes |
|---|---|---|---|---|
| Most connections to PostgreSQL while all start | 20 | 40 | 8 | 10 |
| Requests that a stalled REST catalog gets, with a query for a ref on each node | 55 | 98 | 40 | 36 |
| Seconds from the stall's end until all serve a new commit | 2.6 | 2.1 | 6.5 | 6.7 |

That catalog is quick once it is back, so 0.4.0 does not keep it down, and recovers sooner. The cause of the difference was not looked for.

Later, with `CATALOG_LOAD_NODES=120` on a busy machine, the three figures were 22, 62 and 3.2. With 300 on a quiet one, at 4a1ac888, they were 30, 69 and 2.9.
So the connections still grow slowly, and at 300 they exceed the test's bound of 22. That was not traced. A node to which all watchers seem silent opens its tables without a turn, which may be the cause.

Every node still opens each table once, so the total at a start grows with the nodes. If only one of N nodes has the catalog, it is found within about 2N/3 s, and no longer at once.

## Idle tables

The first idea was to list a SQL catalog and wake the tables that had changed. That would have been a second kind of read, with proofs of its own. Instead the polls of all tables fall on the same moments, and loads within 2 ms share a statement. Each is still a read that began after it was asked for.

The store has no such request, and the tables' folders and keys differ. So an index rests: little but a commit or a command changes its state, and both give notice. What is left for fifty tables, twelve nodes and two indexers works out as follows.

| Requests a second | |
|---|---|
| The planner's bell, every 2 s | 25 |
| Listings of the indexers' folder | 10 |
| The state and the registry, by watchers and by indexers | 7.5 and 6.7 |
| The lease | 5 |

A slower bell would keep a first page on a named snapshot from getting its pin within the default deadline.

| `IDLE_TABLES=50 IDLE_NODES=12 IDLE_SECONDS=80 pytest -s tests/test_idle_tables.py` | 0.4.0, over 10 s | Now | Target |
|---|---|---|---|
| Store requests a second | 1,094 to 1,124 | 61 | 54 |
| Catalog transactions a second | 1,184 to 1,219 | 40 | 62 |

The 61 were counted from 80 to 160 s after the indexes were made. The seven above the sum were not traced. A table that is searched does not rest on the nodes, and a REST catalog is asked as often as before.

Under ingest, four nodes served a small commit after 1.5, 1.7 and 2.4 s at the median, in three runs of twelve commits. Beside them, 0.4.0 took 2.3 s each time.

Counted by key, the seven were the first clean-up of each index, and the steady rate was 54.4 and 54.9. Watchers now read a resting index every 50 s in place of 40, and 53.9 were counted from 130 to 280 s, with the last clean-ups among them.

## A backlog

The indexers were down for 180 s beside 100,000 rows a second, and three nodes on two cores got 8 queries a second. The machine's load was 50 in the first run, and over 300 in the others.

| Run | Refusals end after | Failures since | The last of them |
|---|---|---|---|
| By mistake, with disks for under half of the index | 37 s | 274 | 150 s, when the load ended |
| With the disks of the run on 0.4.0 | 39 s | 20 | 51 s |
| The same, and a version that ends an outage waits for its owners until it is 30 s old | 37 s | 26 | 50 s |

The backlog comes as one version of about 110 segments, and queries move to it after 5 s, when the nodes have copied only a part. They then read the store beside the copies.

The longer wait was dropped. It gained nothing, probably since that version is of the head at the indexers' return, and so already over 30 s old. A wait without that bound would only turn slow answers into refusals.
The nodes idle while the backlog is built. The next thing to try is to announce each finished segment as coming, as a merge does, so that they copy meanwhile.

## The proof of freshness in detail, as of commit a1f476e9

A node serves a version only if it can prove that its snapshot was the head within the last 55 s. The rest of the promised 60 s is for the query itself.

Three nodes, the *watchers*, poll the catalog and the state file, and the others ask them. A watcher says how old its last read is, and the asking node counts that age from when it sent its call.
A delay on the network can therefore only make a proof look older. If the watchers fall behind, other nodes poll the catalog in their place.

After a failover, a watcher may still be reading the old server. So **a node moves to a version only after its own read of the catalog has shown that snapshot on `main`.**
It takes up its share of the version at once, since other nodes' queries need that. Each node has its own times for these reads, so that all together make at most 50 a second for a table.
That delays a version by up to 0.1 s on five nodes, and 20 s on a thousand. A node on which a query waits reads at once.

Every node also reads each table every 20 s, and for `ref` and `as_of`. It believes only the peers that have seen the metadata file of its last read.
Their proof counts only for a file that its own catalog has had, and for no later time than its own read. A node that has lost its catalog thus keeps its version until the proof lapses.

A proof needs no retained snapshot. A snapshot was the head at or after any read that showed it as the head, or that had a lower sequence number. So the index advances even if each snapshot expires before its version is published.

An expiry or a replace cuts the history of `main`, and can hide a rollback of the served snapshot. A node then reads the table's earlier metadata files, back to the last head that it had traced. Queries with `max_staleness_ms` wait for that.
The same files show whether `main` had a new version's snapshot, if that expired before any node saw it.
