# A window on each store, steered by its delay

Sixteen indexers finished nothing on a store of 20 MB/s ([H73](bugs/H73-indexers-do-not-back-off.md)). They filled its queue until their signs of life came too late, and then repeated each other's work.
A study had these rows a second for 400,000 rows in 1,000 files. A separate store for the work folder did not help.

| The study's figures | 1 indexer | 4 | 16 |
|---|---|---|---|
| 0.5.0 | 9,000 | 6,200 and 0 | 0 |
| A relay lets eight reads through at once | 8,700 | 8,200 | 7,200 |

## The design

The code is in `crates/storage/src/storage/window`. It wraps a bucket's client, so data files, delete files, index objects and uploads all go through it.

- **It counts bytes.** A window that has grown on 128 footers would otherwise let 128 reads of 4 MB go at once.
- **Delay steers it.** A reply's delay is its time above the quickest reply of its size. A round without delay doubles the window. A round with over 250 ms, plus a quarter of the quickest time, halves it.
- **It can be smaller than one request.** The turn of a late request then stays taken for a pause.
- **A read that times out goes back into the line,** so a stalled file keeps no turn. It fails at its fifth timeout, and all that wait fail once the store has answered nothing for 15 s.
- **Every request is spawned.** Many are awaited only later by a task that computes, and would hold their turns until then.
- **Uploads go first,** and their time limits start when they are sent. Those of an object in parts only call for a probe, and still include its wait.

The plan was one window for all of a process's work on a store. It became one for each bucket, table and urgency. To a shared window, one table's stalled files look like a silent store, and shrink it for all.
Curing that takes a second limit for each table. But the rule already shares a store among processes that do not know of each other, so it also shares it among one process's windows. This was reasoned, not measured.

## The options

All ran in `simulation.rs`, whose store is built like the sandbox's: 20 MB/s, and 30 to 120 ms before each reply. Each process reads 128 footers, reads 128 files of 900 kB and uploads 4 MB, again and again.
Each cell is one seeded run of 10 to 60 minutes. It gives the useful share of the store's rate, and the failed tasks.

| Option | 16 | 60 | 250 | What else |
|---|---|---|---|---|
| Only timeouts shrink it, as before | 77%, 97 | 66%, 291 | 51%, 2,717 | With sixteen, signs of life pause for 2.3 s |
| Late is twice the quickest and 200 ms. The quickest is kept for a minute | 97%, 0 | 88%, 24 | 70%, 1,080 | With sixteen, they pause for 1.6 s |
| Late is the quickest and 300 ms, and growth slows as the delay nears that | 99%, 0 | 99%, 0 | 98%, 0 | One process gets 0% of a store whose delays vary from 300 to 1,200 ms |
| The least delay of eight replies counts, and a quarter of the quickest is allowed. It is kept for two minutes | 99%, 0 | 95%, 28 | 89%, 136 | That process gets 25%, and 28% with timeouts alone |
| The same, with no window below one request | 99%, 0 | 92%, 10 | 62%, 817 | |
| With pauses again, and the quickest kept for five minutes | 99%, 0 | 98%, 0 | 96%, 46 | If the store becomes 300 ms slower for good, one process all but stops for minutes |
| It is also forgotten after 20 s of late replies | 99%, 0 | 85%, 24 | 71%, 511 | That process recovers in 30 s |
| **It is kept for 3 s for each task that others run** | **99%, 0** | **98%, 0** | **96%, 46** | It recovers in 15 to 45 s. With sixteen, signs of life pause for 0.75 s |

**The hard part is the quickest time.** From its own replies, a process cannot tell a queue that others keep full from a store that has become slower. If it forgets the quickest soon, a crowd takes its own queue for the normal time, and lengthens it step by step.
If it never forgets, a slower store starves it. So the window is told how many tasks others run, which each worker sees in the work folder anyway.
A lone process forgets in seconds, but only once it has backed off. Without that condition it took its own queue for normal on a store of 2 MB/s, and used 71% of it in place of 96%.

Two options were not built. Shares that the planner deals out would not cover several tables or the sandbox, and would still need a rule for the total. Steering by the delay of the signs of life fails where the work folder has a store of its own.

## On real processes

These figures are from a shared machine, with a debug build and all processes on three cores. Each is one run of the study's script, on its table and its store of 20 MB/s.

| Indexers | Seconds | Rows a second | Bytes read for each of the table | Failed tasks | Planners |
|---|---|---|---|---|---|
| 1 | 33 | 11,955 | 1.30 | 0 | 1 |
| 16 | 40 | 10,011 | 1.32 | 0 | 1 |

So sixteen reached 84% of the best, and **missed** the target of 90%. The bytes that they read and wrote need 31 s of the store. Where the rest goes has not been traced.
With 0.5.0, the new test of sixteen indexers had not ended after 110 s, and had had 49 planners. A build shared its cores.

These runs came after [the probes were made small](bugs/H73-indexers-do-not-back-off.md#the-probes), with a debug build on four cores of their own. Those of sixteen alternated with the build before.

| Store | Indexers | Rows a second | Before | Planners |
|---|---|---|---|---|
| 20 MB/s | 1 and 4 | 12,288 and 12,205 | | 1 |
| 20 MB/s | 16 | 12,195, 10,635 and 12,276 | 11,701 and 11,906 | 1 |
| 2,000 MB/s | 1 and 4 | 58,301 and 59,231 | | 1 |
| 2,000 MB/s | 60 | 61,913 | | 1 |

So sixteen reached 99, 87 and 100% of the best, and one run of three **missed** the target. That run moved no more bytes than the others, so the store idled for about 5 s, and why was not traced.
The build before reached 95 and 97%, so the smaller probes gain no rate that these runs can show. They matter only once uploads are slow. The run of sixty lasted 6 s and was bound by its cores.

On a store of 2,000 MB/s, one indexer took 100,000 rows at 18,400 to 19,900 a second with 0.5.0, and at 21,600 afterwards. Those are three runs each, not alternated, and the two builds differ in more than the window.
A distant store ran only in the simulation.

## Limits

- A window begins at 512 kB, where each task began with 16 reads of any size. So a process's first task on a table needs up to four more round trips if its reads are large.
- In the simulation, a store whose delays vary by a second gives one process 10 to 30% less than it would with timeouts alone.
- If a store becomes over 300 ms slower for good while a hundred tasks run, they crawl for five to ten minutes. A lone indexer does so for under a minute.
- Only the tasks of the same table count as other users. Indexers that each work alone on another table forget the quickest time early.
- Sixty processes on 20 MB/s fill it, but their first requests delay signs of life by about 3 s, which can cost a planner its lease.
- The work folder and the planner's own requests have no window. [H72](bugs/H72-idle-workers-swamp-the-work-folder.md) limits the listings.
