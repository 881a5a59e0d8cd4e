# Where the cores go after a fault

**Part of the code that this entry describes has been deleted.** [Taking turns](taking-turns.md) replaced the detours.

## The problem

At half of the peak, a lost zone had 4,148 of 10,000 queries refused. Twelve nodes then ran that load, 498 queries a second, with cores to spare, while each second's counts and each node's plans were logged.
They took 3.4 cores before the loss and 5 to 7.9 after it, where the survivors have four. Row fetches read 27 MB a second before, and up to 300 after.

| What was seen | Cause | Change |
|---|---|---|
| Reads of rows rose with the queues | A row fetch that avoided a queue went to a second owner without the narrow columns, and took ten times the work there | A call says that it is a detour, and such a fetch is declined |
| Second owners dropped columns for segments that were seldom asked for | Any call made a spare copy count as the only one | A detour begins no series of calls |
| Third copies | [H70](bugs/H70-overload-breeds-copies.md) | A detour around a queue seeks nothing |
| One survivor had six segments and another three. The first had no room for half of its columns | Placement balanced what nodes hold, but not what each inherits from one zone | It balances that too |
| A third of the fetches read whole pages for some seconds | Spare columns got only the room that spare segments left | They go first |
| A new segment went ahead cold | Its first owner was dead but still a member, and the second had no room for another spare copy | A node takes the place of silent ones for a new part |
| A node had no room for its copy of a stripe, of which it needs a third | A shard counted whole until it was mounted | It counts as a third, and is mounted as soon as it is copied |
| Under ingest alone, spare segments were copied 22 times again in 50 s | Commits and merges keep taking a little room and giving it back | A displaced spare copy waits for a minute |
| Six cold segments were copied 17 times within half a second | A stand-in's wait followed from the bytes alone, although a small copy takes a few waves too | Beyond the owners, a part counts as 120 MB at least |
| Packing columns took 6.5% of the survivors' time after the members were dropped | New second owners packed them at the priority of queries | Columns that can wait are packed at a low priority, and those that fetches miss at a high one |

## Each change by itself

Only these have figures of their own. The others were measured together, on a machine that was too busy to tell them apart.

| Change | How it was measured | Before | After |
|---|---|---|---|
| Detours | Further copies in 20 s of a simulated overload, as a share of the index | 45 to 48% | 7% |
| A node takes the place of silent ones | Simulated losses of a zone with a late slow second, of 32 | 4 | 0 |
| First owners do not wait for busy peers while most nodes start | Queries of seed 8858 that fail after recovery | 69 | 0 |
| Further owners get a new shard from the first two | Times that a commit's bytes leave the store, on 90 nodes with 180,000 rows and `--cache-scale 2.5` | 4.5, and 45 for the shard | 2.4 and 8 |
| Former watchers hang up, and give no more turns | Most connections to PostgreSQL while 96 nodes start, in two runs | 21 and 20 | 19 and 18 |

Eighteen connections are those of six watchers and twelve turns. Fewer nodes need fewer only because they do not fill the turns. Neither 300 nor 1,000 nodes were run again.

## All changes together

These are single runs on three cores at 140 queries a second, which was half of the peak there. The machine's load was 85 to 120, and the two builds did not alternate.

| Failed queries of about 2,800, and slow seconds of 20 | bfd5146d | 67e3b4f3 |
|---|---|---|
| A zone is killed | 423, 20 | 39, 11 |
| It returns empty | 192, 10 | 0, 8 |
| A zone is paused | 26, 20 | 0, 11 |
| It resumes | 0, 4 | 0, 1 |

In an earlier pair at 160 a second, a build with only the first changes had 11 slow seconds of 15 after the kill, and the old one had 4. Its queries already cost a fifth more before the kill, which was taken for the machine's noise.
Doubling the nodes failed 263 queries, 56 of them at their deadline. That was not traced, and the old build was not run beside it.

## Placement across zones

These are from a model of the placement with equal segments. Each cell has 12 nodes with 32 segments, and then 250 with 2,500. Loads are the busiest node's over the mean.

| Option | Load | After a zone's loss | Shares that move when a node joins: first owners | All copies |
|---|---|---|---|---|
| Choose a pair by what nodes hold, and then who leads | 1.33, 1.20 | 1.43, 1.40 | 2.9, 3.8 | 2.1, 1.7 |
| That, and choose another second owner if it inherits too much | 1.33, 1.20 | 1.26, 1.13 | 3.0, 4.5 | 3.5, 8.3 |
| **Choose the first by what it leads, and the second by what it inherits** | 1.12, 1.10 | 1.25, 1.07 | 1.6, 1.7 | 3.4, 5.5 |
| That with a tenth of slack, which lets a node hold 1.15 to 1.31 times the mean | 1.12, 1.10 | 1.25, 1.13 | 1.6, 1.7 | 2.6, 1.9 |

The price is that more spare copies move. Clusters with fewer than three zones keep the first way, since a lost node's parts already fall on all others.

## Wrong guesses

- Third copies were first deleted outright. Beside three nodes that stall for 60 ms at a time, the simulated p99 then rose from about 200 ms to 244 to 258, so they came back for that case alone.
- Those copies had a side effect: on nodes without disks, they made every node mount the first blocks of every segment. Without them a third node needs a wave more, so one without room no longer stands in for an owner that is up.
- Letting no stand-in copy while an earlier node could read raised the failures of the hard schedules from 361 to 410 a run. Half a second of delay for each rank gave 380. Each broke a bound of seed 4285.
- Giving a swamped node longer before its silence counts changed no figure of the overload.

## What is left

- With ingest a query costs about a fifth more, so half of the peak fills about nine tenths of the survivors' cores.
- The reference disks hold about half of the second copies. The first second after a loss is thus cold, and its backlog drains slowly on such cores.
- Each sixteenth to thirty-second of growth still moves about a tenth of the copies.
