# S9: a copy under a table's old name counts as the original (open)

**Found by** reading, while fixing S4.

**How it shows.** `robots.pay` is renamed to `people.pay`, and stays in the folder `robots/pay`. Someone of the old team registers its metadata as `robots.pay`.
Once that is indexed, the old team reads the new team's rows, and `people.pay` is refused.

**Cause.** Of two tables with one UUID and one folder, the policy takes the one after which the folder is named for the original.

**Why it is open.** The catalog and the store then look exactly as if `robots.pay` had always been there and `people.pay` had been registered from it. Neither a rename nor a
registration writes metadata, and either table may be ahead of the other. We weighed these:

| Option | Why not |
|---|---|
| Refuse both | It closes the hole. But then any copy that is registered in another namespace, such as a backup, takes the original offline |
| Remember which name a process saw first | A restart forgets it, so nodes would disagree |
| Go by which table owns the first index | The original need not be indexed |

A table that was moved to a folder of its new name when it changed hands has its new rows out of reach.

**Test.** `test_a_copy_under_a_tables_old_name_is_not_taken_for_the_original` in `tests/test_confinement.py` is expected to fail.
