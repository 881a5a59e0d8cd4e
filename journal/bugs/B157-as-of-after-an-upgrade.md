# B157: `as_of` was refused after an upgrade

**Found by** a model tester, in upgrades from 0.4.0 and from bfd5146d.

**How it showed.** `as_of` the time of a kept snapshot went from an answer to 410, if an expiry and the removal of old metadata files came before the upgrade.

**Cause.** Since W128, a recorded time counts only for a table that has seen its end. Earlier records name no sequel to check that by.

**Fix.** A record also counts if it ends where one that counts begins, since each is taken from two neighbours in one table's log. A model found that when it checked a proof that no fix was possible.

**What stays refused.** That proof holds where the next record is missing too. A copy that had the table's name and was rolled back then leaves the same record as the table's own commit, but needs another answer.

**Test.** `test_as_of_finds_a_kept_snapshot_by_a_time_that_an_earlier_release_recorded`, which fails without the fix.
