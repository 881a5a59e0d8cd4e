# Tagging a snapshot before it is served

## The problem

[Publishing by a conditional write](publishing-without-a-race.md) let the tags lag behind the versions. When expiry followed a compaction at once, 285 of 522 cursors
died, and 5 of 75 exports. The careful mode for such tables never switched on, because it waited to see a snapshot that needed a pin, and those had already expired.
The simulation passed because its rule had been narrowed to the snapshots that a tag happened to cover.

The two aims do conflict. Only a tag stops expiry, a tag is a commit, and a commit can make a writer start again. What is left to choose is how often to commit, and when.

## The options

| Option | Verdict |
|---|---|
| Repair the careful mode | Not built. It learns from an expiry, so the first one still ends cursors, and any user can run one at any time |
| Set a retention on `main`, which Java's expiry honours | Not built. It would override the user's own retention, and PyIceberg ignores it |
| Pin when a cursor is first used | Not built. The time between the first two pages stays open |
| Follow a cursor's rows into the compacted files | Not built. Deleted rows are not there |
| One commit for each version, as in 0.1.0 | Writers at 82 to 85%, and starvation (figures of the earlier entry) |
| A version waits for its tag, and one commit tags 4 s of versions | Chosen |

A tag keeps the files of every snapshot from which only additions lead to it, so one commit covers many versions. The planner publishes the newest version that is
covered, and not the newest that is built. So the wait for the tag overlaps the indexing.

## What each step gained

These are `bench/publishing.py` with dev builds, on a 32-core machine whose load was 50 to 95. 0.2.0 was a release build. The catalog is SQL unless it says otherwise.

| One PyIceberg writer, 120 s | Appends, of those alone | Lost races | Runs |
|---|---|---|---|
| A commit every 4 s, whenever it is due | 88% | 14 | 1 |
| The same, just after a writer's commit, if the longest recent pause is short | 93% | 5 | 1 |
| If the shortest recent pause is short, since a lost race makes one long pause | 102, 102 and 94.5% | 2, 3 and 6 | 3 |
| 0.2.0, alternating with the row above | 103, 100 and 101% | 0, 0 and 1 | 3 |
| The chosen design on the REST catalog | 101% | 0 | 1 |

A lost race costs that writer about one append, so the lost races say more than the shares, which vary by about 3%. The cost is 2 to 6%, and one run of three missed 95%.

| Eight writers, p99 from commit to searchable, one run each | Delay of 500 ms | 1.2 s |
|---|---|---|
| Giving up after five reads that show a writer's commit | | 10.4 and 12.4 s |
| Giving up after five commits, counted by sequence numbers | 5.2 s | 5.8 s |
| 0.2.0 | 3.6 s | 4.8 s |
| The chosen design on the REST catalog | 6.5 s | 9.1 s |

No query was refused. The writers made 98 to 101% of their commits on the SQL catalog, and 94 and 98% on the REST one. On the SQL catalog a planner this slow all but
never wins a race, so it serves without tags, and expiry must spare five minutes there. That is the price of no starvation. A row lock would close it, and cost the writers a quarter.

The script that showed the fault lost 3 of 4 cursors before, and now loses none of 6, the first round included.

## Why a pin cannot go too early

Ages alone do not do, since a planner can miss a version that another served, or be paused between its look at the tags and its write.

- The state lists the snapshots that are served or were within the hold. A pin stays while one of them may rest on it.
- A planner relies only on the guard, and on pins that it set itself within half a hold. Any other pin may be on its way out in another planner's commit.
- Giving up counts setbacks, and not only time. A timeout alone would drop the promise whenever a process is paused.

The simulation has its first rule again: on a willing catalog, a superseded snapshot that was retained is kept for the hold after it was superseded. The rule is about the
snapshot's data files, which is all that a query reads. It now also holds for the snapshot that is being served. Of 4,000 schedules, 2 failed, in which a version waited for ever
for the tags of an index that had been dropped. With that fixed, 10,000 pass, with 13.3 million steps under faults.

## Engines' tags during an alter

The earlier entry said that no order of reads keeps an engine's tag from changing its definition. That is true of reads, but a second write does it. The state first announces
the snapshot, and from then on its unbound tags have no version. The planner then reads the table, binds what it sees, and publishes. A tag that it missed has never answered with the old
definition. A node also reads the state after it first sees a tag. Always giving such tags the old definition would have been simpler, but a tag that is set a day after an alter
would then lack the new columns.

## Smaller faults

| Fault | Fix | Instead of |
|---|---|---|
| `as_of` guessed from ancestry whether the log of heads has a hole | It asks for proof: an ordinary commit on the entry before, no expiry at all, or the metadata file from before the move. | Recording every move in the state, which grows with each fast-forward |
| Once that file was gone, it trusted a fast-forward in which no sequence number was missing and no parent cleared. A visit to an older leaf leaves neither sign | Such a time gets `snapshot_expired` | Better signs. Any expired snapshot may have been visited, and Java's expiry can remove the parent that PyIceberg cleared |
| An older state file stranded the nodes | Generations follow the clock, and a follower takes an older file for a lost one | Letting generations fall in the nodes, which order their work by them |
| An earlier indexer deleted later files | The record is a pair that earlier releases cannot parse, and the state has format 3. With 0.2.0 left running and a hold of 2 s, none of 30 objects went in 25 s | A note in the changelog |
| Google's store takes one write a second to an object | Signs of life keep the slow pace there | Six files in turn, which would lengthen every listing |

`#[serde(untagged)]` for the two shapes of the record failed, since it cannot read a map whose keys are numbers.

## A second look at the simulation

The restored rule fired only when a schedule happened to expire at the wrong moment, and 7 of 43 changes needed a pin where 20 of 40 had. It also forgot a
superseded snapshot that had expired while a descendant kept its files. So it passed when versions did not wait for their tags at all, which is the very fault above. The rule now asks after every
change whether our own tags keep the files. The table gives the schedules of 400 that fail with each mutation of the product.

| Mutation | Restored rule | Now | A scenario fails too |
|---|---|---|---|
| A version does not wait for its tags | 0 | 198 | Yes |
| The guard moves on and leaves no pin | 11 | 231 | Yes |
| Superseded snapshots are listed for half the hold | 2 | 29 | Yes |
| A pin goes by its age alone | 0 | 1 | Yes |
| No pin is kept for an expired snapshot, or that is not listed | 0 and 0 | 1 and 1 | No |
| Giving up after one setback, or by time alone | 0 and 0 | 1 and 2 | No |
| Tags are not bound, or an alter is not announced | 209 and 1 | 209 and 1 | Yes |
| The table is not read again after the announcement | 0 | 0 | Yes |
| A commit does not assert the guard; pins age in half the time | 0 and 0 | 0 and 0 | Yes |
| Another planner's pin is relied on; only the next snapshot is waited for | 0 and 0 | 0 and 0 | No |

Since then twice as many schedules run, because only half have a willing catalog, and a quarter of the engines' changes follow the last within a second.
A commit that lands after its guard has gone now fails a schedule too, as it did in 0.1.0.

The simulation's lost messages never come five in a row, so it missed that any error counted as a setback. Three seconds of 503 on commits then left versions without tags, which 0.1.0 never did.
Only lost races count now. Other failures are waited out for 32 s, which still keeps the index fresh.

The history checker then found one dead cursor in about 100,000 requests (`--seed 9 --seconds 150 --faults 80`). The REST catalog held a commit of ours for 12 s, five commits of the writer
passed meanwhile, and versions stopped waiting. On REST such a commit still lands, so the writers' commits now count as setbacks only where we swap the metadata ourselves.
With a delay of 1.2 s on REST, the p99 from commit to searchable rose from 9.0 to 14.5 s, and the writers' share from 94 to 98% (one run each, of 60 and 45 s, on a busy machine).

## The last four schedules

| Of 6,000 | Fault | Fix |
|---|---|---|
| Seeds 518, 1468 and 1984 | An engine removed our tags while a version was being stored and checked, which took 0.4 s, 0.6 s and a pause of 153 s | The planner reads the table last of all, and waits again if the tags are gone |
| `"1 694 Pause"` | The table had no guard, so the commit of a drop asserted nothing. It landed ten minutes late, and erased the next index | A drop sets a guard first, as `index create` does |

The rule used to excuse the first version after any removal of our tags. It now does so only if the write was already under way. With outages of commits added, 10,000 schedules pass.

One window stays open. In a build in between, seed 4006 removed the tags during the 37 ms of the write itself, and expired half a second later. The planner cannot tell that from a removal just
after its write, which the rule forgives, and only a version that is published in the catalog could close it. The rule was left as it is, so another seed may fail in this way.
A late drop can likewise still land on a table that can have no guard.

The two mutations that nothing caught now each fail a scenario, though no schedule of 400. One needs a rollback to a pin at the moment of its release, and the other a pin that is gone while the guard stays.

## No more giving up

Versions stopped waiting after 3 s of lost races or 32 s of failures. A failure is now waited out, since a refusal with a reason is within the promises and a dead export is not.

Against writers that never pause, a slow indexer can only win by a lock. It must read the metadata and write it under that lock, so the writers wait for two slow requests. Leaving them 95% then fixes how
often we commit, and with it how long new rows wait. So tags, the writers' speed and 20 s cannot all be had, and the 20 s gave way.

| Eight writers, SQL catalog, one run each | p99, delay of 500 ms | 1.2 s | Writers' share | Tagged before served |
|---|---|---|---|---|
| Giving up, from above | 5.2 s | 5.8 s | 101 and 98% | No |
| A lock for every version, from the earlier entry | 11 s | 19 s | 75 and 70% | Yes |
| A lock after a lost race, then a rest of 24 times its length and 43 s at most | 34 s | 55 s | 87 and 91% | Yes |
| The same, with a shorter rest after a long lock | 35 s | 52 s | 99 and 97% | Yes |

The third row counted the writers alone first and beside lakepin afterwards, while the machine's load rose from 90 to 170. The fourth counted both at once, at a load of about 150. The change of method explains
the shares, since the rest can only have become shorter. No query was refused in either.

The first lock read the pointer on a second connection, and commits that waited for the lock could hold all the others. REST and Glue offer no lock, so versions still go on there after 32 s of nothing but lost races.

## The history checker afterwards

These are dev builds on 32 cores at a load of 120 to 170, with `--faults 80 --seed 20270106 --retained-seconds 0 --hold-seconds 130`. None had a wrong row or a dead cursor or export, and none passed.

| Seconds | Requests | Broken |
|---|---|---|
| 240 | 15,668 | A node whose clock was behind refused 5 past times of `as_of` as future ones. 25 of 1,728 queries were refused in good health. A node ended by SIGHUP, whose sender was not found |
| 200 | 12,903 | The same refusal of `as_of`, 3 times |
| 240, once the table's last commit counted as a clock | 15,261 | 142 replies came over 2 s late, and 351 of 1,696 queries were refused in good health. The load is the likely cause, but that was not shown |

## In detail, as of commit 6fa6e016

### Commits to the table

A version becomes current only while lakepin's tags protect the files of its snapshot and of the one that it supersedes. So expiry cannot break a query during the hold, even straight after a compaction.
The guard is enough unless a commit has removed files. While lakepin's commits fail, new versions wait, and after 60 s queries get `index_behind`.
But once they have been denied, or have lost every race on REST or Glue, for 32 s, versions go without tags. That was [B2](bugs/B2-tags-turned-off.md), which is fixed.

A writer that meets a commit of lakepin's has to start again, so the planner commits seldom.

| The table | When lakepin commits |
|---|---|
| Is written less often than every 4 s | As soon as the planner sees a commit |
| Is busier | Up to four times without a pause, and then every 4 s, just after a writer's commit |
| Needs only a newer record, or a pin removed | With the next tag, once the writers are idle, or else within 32 to 130 s. On REST only within 45 s of the newest snapshot, since Java's server refuses a snapshot that was staged a minute before the last commit |

Each commit requires the guard and replaces it, so a late commit cannot land. On a SQL catalog lakepin edits the metadata's JSON in place, which keeps unknown fields, and advances `last-updated-ms` by only 1 ms, since its clock may be wrong.

On a SQL catalog or Hive, a commit that lost a race is retried under the catalog's lock, for at most 4 s. lakepin then waits 24 times as long as it blocked the writers, so they lose about 4% of their time.
It waits less if new rows would stay unsearchable for over 50 s. If reading and writing the metadata take over 4 s, new rows wait until the writers pause.

| Catalog | If lakepin stops while it holds the lock |
|---|---|
| PostgreSQL | The server releases it after 4 s |
| SQLite | Child processes run the statements of nodes and indexers, and release it after 4 s unless they are paused too |
| Hive | A process that is told to stop waits up to 15 s to unlock. Any indexer frees within 20 s a lock that another indexer has not renewed for 12 s |

### Snapshots that are being read

The hold does not cover long work, or work on an older snapshot. For those a node asks the planner, whose next commit sets a reader's pin.

| Work | When it asks |
|---|---|
| A batch | Every 4 s while it runs |
| A later page of a cursor | If its snapshot has not been the head for 10 s |
| A batch, or a first page with a cursor, on `exact`, `ref` or `as_of` | At once, if files have been removed since its snapshot. It waits for the pin, which takes 1 to 4 s, for up to three quarters of its deadline |

Anyone who may search is a reader, so their cost is bounded. At most 256 snapshots are pinned, each for six hours by one planner. Beyond the commits that are due anyway, all readers together get one for each 130 s, or three in a row after a time with none.
On REST they get none over 45 s after the newest snapshot, or if the table deletes its metadata files. Work without a pin runs all the same, and an expiry can end it with `snapshot_expired`. That is [known issue](../docs/known-issues.md) B3.
