# H63: an outdated copy under an earlier name stops the indexing after a rename

**Found by** a model tester, on real processes. Release 0.4.0 follows this rename.

**How it shows.** A table is renamed and written to, and an old backup is registered under its first name. After a second rename no indexer follows the table, and its queries get `index_behind` until `index bind`. With any other name for the backup, all is well.

**Cause.** Rule 3 gives an earlier name as much weight as the newest indexed snapshot, so the two tables tie.

**Fix.** An earlier name counts only if no table has the newest indexed snapshot.

**Test.** `test_a_second_rename_is_followed_beside_an_outdated_copy`.
