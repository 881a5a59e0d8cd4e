# Real machines

The target: 100M rows or more in at least 2,000 files, 800 queries and 200,000 new rows a second for ten minutes, with
relabelling, compaction and expiry, and a p99 under 400 ms while nodes fail. Commit to searchable should have a p99 of 10 s.
Three runs collapsed, and [the fourth](#run-4-ten-minutes-met) met the target for queries. No checked answer was wrong in any run. Every figure is one run unless it says otherwise.

## The set-up

Virtual AMD EPYC machines, 3 ms or less apart. Their speed varies by up to a factor of two, and their network goes through a
tunnel on one core, which moved 230 MB/s on one connection and 640 MB/s on many. The catalog was PostgreSQL. The store was 18 to
36 `sandbox store` machines, with a `sandbox gateway` beside each client, so that a body crosses the network once. One
object lies on one machine, which is harsher than S3. [The sandbox](../bench/README.md#the-sandbox-on-several-machines) has the commands:

```sh
lakepin sandbox write robots.frames --rate 200000 --file-rows 50000 --turn 0/3    # and 1/3, 2/3
lakepin sandbox write robots.frames --file-rows 50000 --relabel-every 2s --compact-every 30s --expire-every 30s --retain 330s
lakepin sandbox load robots.frames --node … --balance --duration 10m --scanners 36 --scan-folder s3://lake/scan/1
```

Compaction rewrote only the relabelled and the small files, about 500,000 rows each time. The load passed over nodes that
failed its health checks, as a load balancer does, and a query's time includes that.

## Without changes or faults

Query nodes at 330e3c2, with the reference caches. Indexers of 4 cores at 9a24ba9.

| Rows, segments | Nodes | q/s | p50, p99 | CPU a query | Search time: typical, vector only, prompt |
|---|---|---|---|---|---|
| 10M, 20 | 12 × 4 cores | 800 | 114, 145 ms | 12.2 ms | 4.9, 10.7, 28 ms |
| 100M, 25 | the same | 800 | 139, 341 ms; 0.6% shed | 26.9 ms | 17, 14, 56 ms |
| 30M, 30 | 1 × 8 cores | 200 | 122, 199 ms | 9.3 ms | |
| | | 400 | 117, 172 ms | 7.3 ms | |

Ten times the rows cost 2.2 times the CPU, against a target of 4. That is partly because twelve nodes are wasteful at 10M rows:
three take 5.7 ms on other hardware. The last three lines had [the allocator's options](allocator.md#large-arrays), and without
them 100M rows shed a third of the queries. The one node held 3.0 GB with a 3 GB memory cache, and 7.4 GB on disk.

| First indexing | 1 indexer | 8 indexers | Gain |
|---|---|---|---|
| 30M rows | 133 s, 258 CPU s | 26.5 s | 5.0 |
| 100M rows | | 91 s; 95 and 88 s on later builds | |

The target is 6. One indexer read 225 MB/s and used two of its four cores, so the network was its limit. Yet indexers claim tasks by
their cores: at 100M rows, five took about four tasks each, and the others one or two.

## Changes made before the first run

Reading the code showed two ways to be cold under full load. Neither was run before it was changed.

- A version waited 2 s for its owners, and a merged segment of 340 MB to 1.7 GB takes longer to copy. Waiting longer would delay fresh rows. The
  planner now names such a segment in the root first, and swaps it in later.
- With few segments a node, placement with bounded load moves many more than a lost node's own. A segment that moves is now asked
  of its former owners until the new ones are warm. Placing on the members of the last hour would move less, but nodes that
  disagreed about those would send queries to nodes that never warm up.

## Run 1: 130 s, 20 nodes of 4 cores

At b6a1e81 with the change of 8cf1f7c and the allocator's options, from 100M rows. 27% of the queries failed, and 186 answers were checked.

- Four cores were too few. The fullest nodes shed queries from the 14th second on, with the cluster's cores half idle.
- When a node was cut off just after another had returned, the service collapsed for good. The return had changed the second
  owners, so those of the lost node were probably cold. Cold queries then opened thousands of connections to the store
  machine that held the segment, and the copy that would have ended this timed out. Now a former second owner also keeps its
  copy until the new one is warm, and queries get 128 reads at once of what is being copied.
- The planner lost power during that collapse. Another took over after 5 s, but its reads of the store timed out too. So the
  time to recover from a planner's loss was not measured.
- Versions stalled for up to 9 s. One task rewrote the row maps of all segments that a compaction touched. They are now shared
  among tasks, with one task as the fall-back if two take the same place.

## Run 2: ten minutes, 16 nodes of 8 cores

At 81b9842, from 133M rows in about 2,700 files to 256M rows. The caches were fixed at 22 and 110 GB in all. That is the
reference share of 220M rows, so more than the reference until minute seven.

| | First 305 s, no faults | Whole run |
|---|---|---|
| Failed queries | 0 of 243,913 | 220,830 of 480,315 |
| Each second's p99 | median 268 ms, and over 400 ms in 48 s | |
| Cores busy | query nodes 40 (without the one that was destroyed), indexers 6.0, store 4.2, writers 3.2, catalog 0.3 | |
| Segments | 61 at rest, then 79 to 122 | at most 144; 62 at rest afterwards |
| Age of the served snapshot, sampled | 4 to 12 s | |
| Commit to searchable | | p50 10.7 s, p99 over 60 s |
| Checked answers | | 163, none wrong. The snapshots of 489 more had expired |

Gateways and tunnels took about 13 more cores. Of the first 563 appends, none needed more than one retry. Relabelling needed up to nine,
and the writers' conflicts with each other were not told apart from those with the index's commits.

At 307 s a query node was destroyed, and the service collapsed again, until the end. All disks were full, and every node had
thousands of connections to the store. One of its machines had 18,000, and the indexers stalled too.

The guess was eviction. The copies for the new owners made room by CLOCK, which cannot tell an old copy from the parts of a served
segment that are seldom read, or are read from memory. The cache now evicts the segments in a node's plan last, and the plan
counts those that the node has yet to hand over. Run 3 shows that this was at most part of the cause.

## Run 3: 200 s, 15 nodes of 8 cores

At 81b9842 with the changes of "Send a new version through the table's watchers" and a9d2d5f. The table went on from 256M to 297M
rows, which is well past the target's size. The caches were 29 and 147 GB, the reference share of the last size.

| Seconds | Event | Median of each second's p99 | Failed |
|---|---|---|---|
| 0 to 38 | None | 551 ms | 0.9%, all shed |
| 38 to 93 | A node is destroyed | 1,207 ms | 4.2%, all shed |
| 93 to 200 | Another is paused, then one is cut off, then an indexer loses power | | 90% |

247 answers were checked, and none was wrong. The nodes were too few from the start: after the first fault they used 3 to 5 of their
8 cores, and the tunnel, the gateway and stolen time took about one more. The service outlived the destroyed node, and collapsed
after the pause.

On 12 of 13 nodes, the failure that was logged most often named that node itself. A coordinator is the last resort for any segment.
So when the first owner is down and the second is slow or has no room, every coordinator reads the same gigabytes cold, and none
keeps a copy. That fits the connections of run 2 as well. The second owners were probably cold because two copies and the narrow
columns took 87% of the remaining disks, in pieces of up to 1.7 GB.

## Run 4: ten minutes, met

At 5e208d7, after the changes in [placement.md](placement.md), which also has the real cause of the collapses. There were 12 query
nodes of 8 cores, 5 indexers of 4, and 20 store machines. The table grew from 101M rows in 2,030 files to 223M in 4,468. The
caches were 22 and 110 GB throughout, which is the reference share of the last size and 2.2 times that of the first.

| Second | Event | Highest p99 of a second, until the next event |
|---|---|---|
| 0 | | 244 ms |
| 342 | A query node is destroyed | 294 ms |
| 402 | Another is paused for 20 s | 291 ms |
| 462 | A third is cut off from everything for 30 s | 324 ms |
| 537 | The planner loses power. Another leads 2.6 s later | 241 ms |

None of 479,828 queries failed, and the p99 was 166 ms. Of 1,164 sampled answers, 654 were checked and right. The snapshots of the
others, from the first half, had expired. Commit to searchable had a median of 5.8 s and a p99 of 10.6 s, which misses by 0.6 s.
The report does not say when the slow commits were. The last three shorter runs with node faults and no loss of the planner gave 7.7 to 8.2 s.
39 of 610 appends needed one retry, and none needed more.

This is one run. The runs before it, with tighter disks and two nodes away at once, still had single seconds with refusals.
