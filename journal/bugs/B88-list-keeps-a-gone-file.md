# B88: after a lost ledger, a segment's list keeps a file that has gone

**Found by** a model's review of the code. No release had it, and it is fixed.

**How it shows.** All of a segment's rows in one file die, the ledger is lost and restored, and the file is then removed. `verify` fails, since the segment still lists the file.

**Cause.** The restored record named only the segments that had live rows in the file. It now names all that list it.

**Test.** `a_file_without_live_rows_leaves_its_list_even_after_the_ledger_was_lost`.
