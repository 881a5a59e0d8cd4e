# B157: `as_of` was refused after an upgrade

**Found by** a model tester, in upgrades from 0.4.0 and from bfd5146d.

**How it showed.** `as_of` the time of a kept snapshot went from an answer to 410, if an expiry and the removal of old metadata files came before the upgrade.

**Cause.** Since W128, a recorded time counts only for a table that has seen its end. Earlier records name no sequel to check that by.

**Fix.** A record also counts if it ends where one that counts begins, since each is taken from two neighbours in one table's log. A model found that when it checked a proof that no fix was possible.

**What stays refused.** That proof holds where the next record is missing too, and two models have checked it. Take two histories under an earlier release, in which S is the head, B follows it and then expires, and the metadata files go.

1. B is committed at time 2, and the index records that S ended then.
2. B is committed at time 1, while a copy has the table's name and its index. The copy is rolled back at time 2, and the index records that S ended then. The table gets its name back, which takes no `bind`.

Both leave the same record of S, the same links and the same table. Between times 1 and 2 the right answer is S in the first, and a refusal in the second. Only a refusal fits both.

**Test.** `test_as_of_finds_a_kept_snapshot_by_a_time_that_an_earlier_release_recorded`, which fails without the fix.
