# Commits only by consent

## The problem

Up to 0.5.0, lakepin committed tags to every table that it took for safe. Four losses of rows followed from that: [L60](bugs/L60-commits-make-old-trino-lose-rows.md), [L80](bugs/L80-expiry-deletes-live-files-after-our-last-tag.md),
[L81](bugs/L81-the-guard-moves-during-an-expiry.md) and [L90](bugs/L90-the-guard-is-the-only-ref.md). Each is a defect of Iceberg's Java library that any commit or tag can set off.
Each was patched several times and stayed partly open, because the table does not show what matters: an open transaction leaves no trace, and an expiry records no library version.

Such engines are common. By a study, Trino has Iceberg below 1.4.3 through release 435 and below 1.10 through 476, and Athena's documentation names 1.4.2. Glue jobs have 1.0.0 in 4.0 and 1.7.1 in 5.0.

## What the tags buy

These are that study's figures, on bb048b95. It ran two nodes, an indexer, a writer and the slow store on two cores, with ten head queries a second and deadlines of 5 s. Jobs are a cursor, an export, a batch and `mine`.
Each figure is one run, and no checked answer was wrong. With tags, nothing failed in any case. Without:

| Case | Head queries failed | Jobs failed |
|---|---|---|
| Six compactions, retention of 60 s | 0 of 1,278 | 0 of 234 |
| 100,000 rows, three compactions, each expired at once | 0 of 607 | 12 of 125 |
| 2M rows, one such compaction, two runs | 15 of 649, and 19 of 750 | 13 of 120, and 12 of 119 |
| The same, expired 30 s later | 0 of 849 | 0 of 167 |
| An old head, compacted and expired | 0 of 557 | 4 of 117 |
| Four commits a second, only the head retained (H169) | All from second 55 on | 85 of 198 |

So going without tags costs refusals, which a few minutes of grace prevent, while tags can cost rows. In the first case, a commit was also searchable sooner without: after 2.0 s against 2.9 s.

## The options

| Option | Why it lost |
|---|---|
| More refusals by what the table shows | Closing L60 stops commits to every table that merges manifests, which is nearly every table |
| Automatic consent | Nothing in the table shows that no old engine will come |
| Retention properties, or retention on `main` | Setting either is a commit. A job's arguments override the properties, and PyIceberg ignores the branch's |
| A hook for maintenance jobs | It changes the job as much as waiting does |
| No commits at all | Nothing else protects a query from an expiry without grace |

## The design

The consent is part of the index's binding (`crates/version/src/stored/consent.rs`). A `Catalog` refuses every commit unless it was given a permit, and checks that against [the very state that each try changes](bugs/L300-a-commit-lands-on-an-old-trinos-snapshot.md).
The program makes permits in two places: from a consent, and for the one commit that `index commits off` or `--remove-guard` orders. So new code that forgets to ask cannot commit.

- **It holds for the bound name and addresses.** It follows a rename that the indexers record, or every rename would end the pins and block `alter`. Its part on deleted metadata files does not, since a copy may pass for the renamed table.
- **A node's own address does not count.** The first version asked whether the node itself might commit. Nodes usually have a login of their own, so their cursors would have lost their pins.
- **The catalogs' risks stay settings of the process,** since a clone inherits whatever is stored.
- **Contrary evidence suspends it.** The planner stores that, because the snapshot will expire. Each commit also judges [the snapshots that have expired since the last](bugs/L381-an-unseen-snapshot-suspends-nothing.md). Only Trino counts, whose statements are transactions and whose expiry has the defect.
- **The table must show it too.** Only a command stamps a table that has no stamp, so [a restored registry cannot undo `off`](bugs/L109-a-restore-brings-the-consent-back.md).
- **A record that no commit keeps up is a danger.** If `_lakepin` were lost, it would undo an alter or revive a dropped index. So `off` removes it, and until then `alter` and `drop` are refused.

| Without commits | What takes their place |
|---|---|
| The record of the state | A copy in the index's folder, twice a hold. Clean-up waits longer, so its files exist |
| The witness's commit | [A comparison of catalogs](bugs/L92-a-clone-decides-while-no-indexer-runs.md) |
| `doctor`'s trial commit | It reads up to 100 earlier metadata files, and finds the least time between a head's end and its expiry |

## The upgrade

Merely ending the commits would have caused L80 on every table of 0.4.0, whose guard ages out within a day, and L90 on those of 0.5.0. So new indexers take no index with such a guard until the operator has chosen.
That test goes by the table and the registration, and not by the format, so a command that upgrades the index does not get round it.

The choice must be possible while earlier indexers run, or queries would fail during the rollout. It cannot go into the registry: 0.4.0 has none, and 0.5.0 drops the fields that it does not know.
So it waits in `commits.json`, and the first new indexer carries it out.

Leaving the commit of `off` to that indexer was the first plan. But 0.5.0 withholds its commits beside an old Trino, and the indexer's would then meet that Trino at a time that nobody chose.
So the command commits at once. The indexer commits again only if the earlier ones have put their guard back, or are of 0.4.0 and needed the properties. In both cases they were committing all along.

## What is left

A false consent can cost rows. So can an `off` that meets an open statement of Iceberg before 1.4.3.
