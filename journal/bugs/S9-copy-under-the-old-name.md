# S9: a copy under a table's old name counted as the original

**Found by** reading, while fixing S4.

**How it showed.** `robots.pay` was renamed to `people.pay`, and stayed in the folder `robots/pay`. Someone of the old team registered its metadata as `robots.pay`.
Once that was indexed, the old team read the new team's rows.

**Cause.** Of two tables with one UUID and one folder, the policy took the one after which the folder is named for the original.

**Fix.** That rule is gone, so both are refused, as two unrelated tables in one folder always were. The catalog and the store look exactly as if `robots.pay` had always been there and `people.pay` had been
registered from it, so no rule can serve the original in one case and refuse the copy in the other. The operator decides, with a rule that lets one table's readers search the other.

| Option | Why not |
|---|---|
| Remember which name a process saw first | A restart forgets it, and a rename and a registration fit between two listings |
| Go by the owner that the index records | The same two steps fit between two looks of the indexer, and the original need not be indexed |
| Refuse both only while they have the same location | The old team could still read the rows from before a move |

**Twins.** S10 came from the same rule.

**Cost.** Availability. Under a policy, a copy with other readers, such as a backup, gets its original refused until the operator adds that rule. H29 records this.
Three tests asserted that the original is served beside such a copy, and now assert the refusal. The one of S10 also shows the remedy.

**Test.** `test_a_copy_under_a_tables_old_name_is_not_taken_for_the_original` in `tests/test_confinement.py`.
