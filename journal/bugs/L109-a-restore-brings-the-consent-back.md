# L109: a restore of `_lakepin` brought a withdrawn consent back

**Found by** [a model tester](../checking-the-consent.md), at ea7cf4a9. It saw the commits, and no loss.

**How it showed.** After `index commits off`, put back a backup of `_lakepin` from before it. The next indexer stamped the table and moved a guard again. With an old engine, such commits can set off [L60](L60-commits-make-old-trino-lose-rows.md).

**Cause.** Only the registry recorded `off`, and a planner put back any stamp that was missing.

**Fix.** The consent holds only while the table bears a stamp, as a property or in its guard's name. `off` removes both, and only `commits on` and `create --commits` stamp a table that has none. The `bind` of a dropped index did so too until [L382](L382-a-restore-revives-a-dropped-consent.md).
The permit checks that, so it holds for every commit. No suspension is stored, since the table stays as it is until the operator chooses.

The first form of this failed the protocol's simulation. Where an outage ended `create --commits` between the registry and the stamp, planners served versions without tags. So the registry says that it *awaits* the stamp until the command or a planner has seen it, and only then does a missing one count.

| Option | Why it lost |
|---|---|
| Suspend the consent when the table has a last pair of tags and no stamp | `--remove-guard`, an empty table and a catalog without tags leave no pair. The moment between the two steps of `on` looks the same |
| `off` leaves a property | Trino's `CREATE OR REPLACE` removes it, and `off` is meant to leave none |
| Stamp again if the table is provably older than the index's state | The proof is gone with the next publication, so commits would resume or not by a race |

The price is that a table which loses both marks in another way needs `commits on` again. That takes a restore of the catalog to before the consent, or a replace after the guard was removed. Such a table reads exactly like one after `off --remove-guard`.
`doctor`, the indexers' log and each refused command give that reason.

**Twins.** After the restore, `keep` and `alter` committed, and `create` without `--commits` and `bind` stamped the table. So did `drop` followed by `bind`. The last two now record `off`, since the table could not tell against the consent afterwards.
A planner that read the registry before `off` and the table after it is stopped by the same rule.

**What is left** is a limit. An `off` that finds no stamp to remove makes no commit, so the table reads the same with it and without, and a backup from before it is believed. That is so where the catalog had refused the stamp. No indexer commits then, but `bind` and `keep` may.
A backup that holds an `on` which was not yet carried out brings that back too, and the next indexer finishes it. That is one from before the upgrade, or from the moment between the two steps of `on`.

**Test.** `tests/catalogs/test_consent_after_a_restore.py`, all of whose cases fail without the fix.
