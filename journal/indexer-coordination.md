# How indexers share a table's work

**Part of the code that this entry describes has been deleted.** [A conditional write](publishing-without-a-race.md) replaced publishing by a catalog commit.

## The problem

Any number of indexers must speed up one table, survive kills and pauses, and still publish a lone small
commit in about a second. Each store read takes 30 to 120 ms, indexers have no address, and some S3 servers
ignore conditional writes.

## Options

None of the losers was built. They were ruled out by counting round trips.

| Option | Why not |
|---|---|
| Tasks and leases in table properties | Each change is a catalog commit, which can fail a writer's. |
| A network between indexers | A second membership, a port and a key to secure, for a few messages a second. |
| One board object that lists the tasks | Every worker downloads all tasks at each poll, and claims and outcomes still need a listing. |
| The planner assigns tasks | It must know each worker's free room, which is stale by a round trip and shared by all tables. |

## The choice

One folder, whose listing shows the lease, the offers (urgency, order and memory are in the file's name),
the claims, the outcomes and damage reports. Nothing in it is needed for correctness, so the lease is "the
last writer holds it" and needs no compare-and-swap.

- A short task that the planner's own machine has room for never touches the folder.
- Silence counts only while work is waiting. An idle planner writes every 20 s, and the others list every 10 s.
- Each snapshot is a step with two halves. Reading new files depends on no earlier version, so it runs
  ahead; only masks and row maps are applied in order. One commit publishes all finished versions, so
  under steady load no snapshot is skipped although our commits are 2 s apart.
- The planner has one recovery for every surprise: choose a base version and start over.

## Measured

On the slow store, 256 dimensions, on a shared 32-core machine under a load of 55 to 120. The times are from
a commit to the catalog commit of its version (`bench/indexing.py`, two indexers of six threads, one run).

| Case | Median | Longest |
|---|---|---|
| A lone commit of 1,000 rows | 0.70 s | 0.94 s |
| 200,000 rows a second for 32 s, with relabelling and a compaction | 4.4 s | 5.7 s |

An idle table cost the two indexers 12 store requests in 40 s.

A first indexing of 10M rows, in 15 tasks (`bench/scaling.py`):

| Cores an indexer | One indexer | Eight | Gain | CPU s of one, and of the busiest of eight |
|---|---|---|---|---|
| 3 | 58.6 s | 11.8 s | 5.0 | 114, 23 |
| 1 | 108.8 s | 56.4 s | 1.9 | 105, 21 |
| 1, eight again | | 28.0 s | 3.9 | 105, 16 |

The target of six is not shown. Other programs shared the pinned cores: in the last run those were never
idle, all tasks were claimed within 2 s, and no claim lapsed. The busiest indexer's share allows 5 to 6.5.
With so few tasks the gain depends on how evenly they fall, which is the price of segments of 500,000 rows
or more.

## Even shares

On real machines five of eight indexers took four tasks each, and the others one or two. Each claimed one task after every
listing until it was full, so whoever looked first or collided least got most.

| Option | Verdict |
|---|---|
| Each worker announces itself in a file, and claims its share | Not built: more requests, and a rule for workers that are dead or full |
| Claim while the cores are measured to be idle | Not built: an indexer that waits for the network would claim most |
| Wait in proportion to one's load and the task's rows, 1.2 s at most for a task a core | Chosen. It needs no state in the folder. It is skipped with over 16 open offers, or when no other worker is seen |

With 10M rows in 15 tasks, on eight indexers of one core, seven then took two tasks and the last took one. They needed 10.6 s and one
indexer 50.1 s, a gain of 4.7 (one run). Of the 10.6 s, 7 were work. The rest was finding the index (1.2 s), planning, claiming,
first reads, uploads and the commit. So six needs a table of about 30M rows or more at this speed.

Larger inputs, of 8 dimensions, at f53ddda (`bench/scaling.py --cores-each 1`). Other programs could use the same cores.

| Input | One indexer | Eight | Gain | CPU s of one, and of the busiest of eight |
|---|---|---|---|---|
| A first indexing of 60M rows, while a build ran beside the eight | 168.8 s | 44.6 s | 3.8 | 165, 25 |
| The same again | 167.1 s | 25.4 s | 6.6 | 163, 21 |
| A backlog of 50M committed rows | 135.4 s | 21.7 s | 6.2 | 133, 19 |

Again at de55ebf, on cores that nothing else used. The three runs of an input overlapped on different cores: each began when the one
before had only its single indexer left.

| Input | One indexer, s | Eight, s | Gain |
|---|---|---|---|
| A first indexing of 60M rows of 8 dimensions | 123.5, 121.9, 127.0 | 19.6, 19.6, 19.3 | 6.3, 6.2, 6.6 |
| A backlog of 40M rows of 8 dimensions, on a table of 2M | 93.1, 86.8, 87.3 | 13.0, 13.7, 14.6 | 7.1, 6.4, 6.0 |
| A first indexing of 10M rows of 256 dimensions | 47.1, 44.5, 46.1 | 9.3, 9.7, 9.5 | 5.0, 4.6, 4.9 |

The last gain of the backlog is 6.0 only when rounded, so it has no margin. The small table still misses, and its fixed costs were left as they are. One run of 10.5 s, by its debug log:

| Step | Seconds |
|---|---|
| Declaring the index, the indexers' next look at the catalog, and the lease | 1.2 |
| Manifests, and the first vectors' lengths | 0.4 |
| Fifteen tasks, with 6.6 CPU s for the average indexer and 8 for the busiest | 8.5 |
| The commit, and `index create --wait` noticing it | 0.4 |

Six needs 7.7 s where one indexer takes 46, and the tasks alone take about that. Looking for new indexes more often than once a second
would save up to 0.8 s, once in an index's life, and load the catalog for ever. Smaller tasks would fall more evenly, but each is a
segment that every query pays for.

## Wrong guesses

- Workers first claimed all that they had room for. With 14 tasks and five slots an indexer, three indexers
  would have taken everything. They now claim a few after each listing.
- Background tasks first ran on plain threads at the lowest priority. A scan starts its decoder on tokio's
  blocking pool, and a thread inherits the priority of the one that starts it, so fresh work could later
  have run on such a thread. Each urgency now has its own runtime.
- Unwanted task files were aged from when they were first listed. A planner that started over would have
  deleted an hour's outcomes before asking for them again. They now age from when they were last wanted.

These three were found by reading the code, not by a failing run.

## A store that fails, and many workers

A task that a worker failed went to the planner, to be run there, since that yields the reason. When the store stalled during a first indexing of a billion rows, 132 tasks
queued for the planner's few cores while 31 indexers idled.

| Option | Outcome |
|---|---|
| Send tasks over the cluster's calls | Not built. Indexers would need addresses and a key, which they do not today |
| Count a task's failures, and give up after some | Not built. One sick worker that has room can use the count up while the others are busy |
| The planner takes a failed task only if it has room at that moment, and else offers it again | Chosen. It needs no count, and a task that always fails still reaches the planner in the end |

`bench/fleet_table.py failing_store` with six indexers of one thread on 10M rows, whose workers' reads fail for 8 s, on a busy machine, one run each:

| | Seconds until indexed, afterwards | The busiest indexer's share of the reads |
|---|---|---|
| Before | 56 | 100% |
| After | 14 | 17% |

Every worker also listed the folder every 150 ms while tasks were likely, which made 140 listings a second with 32 of them. Workers now leave their names in the folder, and those that find
nothing to claim stretch their pauses, at random, so that together they list as three would. With 32 indexers and a commit a second, listings fell from 161 to 24 a second. A worker that has left an open task goes on at the full pace.
The price is that with many workers a dead planner is noticed about a second later.

## Files that hold the frames

A task read ahead by its files' sizes, so it had only two files of 512 MB open, although it reads a few hundred kilobytes of each. It now reads 128 footers ahead, and opens files while the bytes that
their scans will hold fit. `bench/fleet_table.py large_files --seconds 6 --dimensions 16` sends 200,000 rows a second in files of 400 rows. Commit to searchable, on a busy machine, one run each:

| | Without frames, median | longest | With frames, median | longest |
|---|---|---|---|---|
| Before | 4.5 s | 4.6 s | 54.6 s | 55.6 s |
| After | 2.6 s | 4.1 s | 4.1 s | 6.1 s |

## In detail, as of commit 6fa6e016

### Sharing the work

| Setting | Default | Meaning |
|---|---|---|
| `--threads` | all cores | An indexer runs this many tasks and one more |
| `--memory` | 1 GiB a thread, at least 2 GiB | The most that its tasks' estimates add up to |

Tasks come in three kinds. The limit on the number of tasks applies to each kind separately, so background work cannot hold up a commit. One task of each kind may always run, whatever memory it needs.

| Kind | Share of `--memory` | Thread priority on Linux | First to be taken |
|---|---|---|---|
| What a commit waits for | All | Normal | That of the oldest commit |
| Runs and levels of new segments, and their merges of up to 32M rows | Half | Normal | The smallest |
| Other merges, skipped snapshots and altered definitions | Half | Lowest | The smallest |

Tables that wait for the same indexer get equal shares of it. A table with less than its share does not wait for another's tasks to end: it starts its own beside them, up to twice the usual number in all.
If memory is short and a commit has waited for 3 s, the table that has the most stops its youngest task, and runs that again later. A table's oldest task is never stopped.

The planner runs a short task itself while its cores are free. It offers the others, and each indexer
waits in proportion to its load before it claims one, so the least loaded gets it. Indexers find the offers by listing
a folder. While commits are arriving, the idle indexers together list it about 20 times a second, however many they are.

A task's name is a hash of its inputs, and its outcome is stored until the version is published. So a first
indexing resumes after a kill, and a task that runs twice wastes only time.

Eight indexers of one core are about six times as fast as one on work that would take a single indexer 90 s or more
([figures of release 0.1.0](earlier-figures.md#targets)). About 2 s of a first indexing cannot be divided among them.

### When something fails

| Failure | What happens |
|---|---|
| The planner stops cleanly | It deletes its lease, and another indexer takes over when it next lists the folder. |
| The planner dies, pauses or is cut off | While work is waiting, the planner writes a heartbeat five times a second. Another takes over after 1 s without one, by its own monotonic clock, and plans the same tasks, so it reuses the results of those that are done. For 30 s after a takeover or a stall, the limit is 3 s. It is always 3 s on Google's store, which takes one write a second to an object. Of two planners only one can publish. |
| A worker dies or pauses | Its tasks are offered again after 1 s. Background tasks and those of over 4M rows get 3 s. |
| A task fails, as when the store stalls | It is offered to all again, unless the planner has room to run it at once. |
| An indexer's `TMPDIR` is full, missing or hangs | A task that needs it fails with that reason, and a planner steps down after five such failures. After a write there has hung for 10 s, the indexer's heartbeats stop, so others take its tasks and the planning. |
| Only the planner's commits to the catalog fail, or its reads of data files hang | After 20 s of such commits its heartbeats stop, so another indexer takes over. It steps down once failed reads have recurred for 15 s. |
| Only one indexer's uploads of index files hang | An upload that lasts 2 s calls for a probe of 1 MiB. Once no probe has got through for 5 s, the indexer's heartbeats stop, so others take its tasks and the planning. |
| The table cannot be indexed, such as for a corrupt file | The reason is recorded, and `index status` and refused queries name it. The planner tries again, at most 10 s apart. Other tables go on. |
| An index file is lost or corrupt | Query nodes and `verify` report it, and clean-up lists all files every 130 s. The planner checks the report and indexes the affected rows again, for every retained version. |
