# Publishing and clean-up without trusting a clock

The guarded commit has since given way to [a conditional write](publishing-without-a-race.md). The fence and the hold remain.

## The problem

Any indexer can be paused for any time between any two requests. It must not then overwrite a newer version, or
publish one whose files have been deleted meanwhile. The only atomic tool is a catalog commit, and a REST catalog
can assert tags but not properties. The options below were weighed
by argument; only the chosen one was built.

## The guard

The plan was a tag `lakepin-head-<generation>`, asserted and replaced by each commit. Three cases break that.

- **The tag is gone** (a user or an expiry removed it). Asserting its absence proves nothing: it is also absent
  after ten later commits. So a commit of only a guard goes first, and the change follows from a new load.
- **That commit lands late**, and brings an old name back, which a paused process then asserts. So names have a
  random part, there can be several guards, and a commit asserts and removes all that it saw. Take two commits that
  overlap. The one that loaded first saw a set of guards; if both succeed, that set was still there when the other
  loaded, so both remove the same tag, and one fails.
- **The table has no snapshot**, so no tag can exist. A snapshot of our own would change the user's table, and
  the other things that can be asserted (schema, spec and sort order ids) are the user's too. So those commits go
  unguarded into a property of their own, which names the guarded generation that it follows and is void after the next.

## The fence

| Option | Why not |
|---|---|
| Delete what is unreachable and old enough | A pause outlasts any age. |
| An epoch in each object's name, and a floor in the table | A first indexing that takes hours holds the floor down for all clean-up. Names are also in the checksums, so every builder would need the epoch. |
| Workers register outputs before writing | One more write a task, and the registration needs a lease, which is a timer again. |
| **Condemn by a guarded commit, and check at publishing** | Chosen. Workers need know nothing. It costs a wave of `HEAD`s for a version's new objects. |

One gap rests on a monotonic clock. If a `PUT` landed, its reply was lost, and its retry came only after the first
copy had been condemned and deleted, a second, paused collector could delete the new copy after publication. That
needs two holds (260 s), so a `PUT` that took over 120 s counts as failed.

Deleting a hold after condemning, and not at once, made pins on roots unnecessary: whatever was in use at the commit
lives another 130 s. The table therefore stores no times at all.

## What the simulation found

Thirteen scenario tests passed at the first run. The simulation, with the same code, did not.

| Failing schedules | Fault | Fix |
|---|---|---|
| 47 of 400 | A superseded snapshot got no pin if the guard was about to sit on it. With `main` removed, the guard moved on at the next append. | Only the snapshot that is still served relies on the guard. |
| 8 of 400 | Two collectors in step each stored a list. The loser's was garbage, so the next round raced again, for ever, with a commit each time. | A collector deletes its own losing lists once another has replaced the guard. |
| 1 of 4,000 | Pins were named by generation and snapshot. After a drop and a create the name came back, and a planner that remembered the old pin's age released the new one after 9 s. | Pins have random names too. |

A planted bug found a fourth by accident. Meant to drop tags with `pin` in their name, it also dropped
`lakepin-head-…`, and the commit loop set guards without end. A catalog that ignores tags is now an error.

After the fixes, 10,000 schedules pass: 13.1 million steps under faults and 732,170 commits to the table. Half are
seeds alone, with faults drawn at random. The other half put a crash and a pause at each step of the first seeds in turn.

The bugs are planted in the simulated catalog and store, so the product has no switches for them. The missing guard
and the missing pins show with seed 0, half the hold with seed 2, and the missing check of existence only with seed 98.

## Files that outlived a drop

One CI run found a file in a dropped index's folder. With 32 lakes that each append, drop at once and start again, 9 of 1,122 drops
left one to nine objects (90ff50f). `index drop` removed the folder at once, and each indexer removed it once more when it learnt
of the drop. But giving up an upload does not recall it, so some landed after that last listing. Reading on found two more ways: a
removal that failed was not repeated, and a node whose query missed the removed files reported them as damaged, into the same folder.

| Option | Outcome |
|---|---|
| Track every write, and wait for it before the last removal | Not built. A write that timed out may still land, and the uploads of withdrawn tasks would have to run to their end |
| `index drop` waits 2 s between its commit and the removal | Chosen. The folder is then nearly always empty when it returns, and short queries end normally |
| Indexers repeat the removal for four minutes | Chosen, for slow writes, paused processes and a store that fails. It costs nine listings |
| A node reports damage only after a later read of the catalog | Chosen. The drop's commit precedes the loss, so that read shows it. A repair starts up to about a second later |

A second reader found that the repeats could remove a renamed table's index, if an older copy of the table took its name meanwhile. They now
end once the name is free.

With these, none of 1,256 drops on 40 lakes left a file. An indexer that is paused through the drop, writes on waking and is then
killed still leaves files, if no other indexer runs.
