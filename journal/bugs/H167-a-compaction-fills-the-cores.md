# H167: full disks dropped the columns that they had room for

**Found by** a model that ran the reference benchmark on 20M rows, with 800 queries and 200,000 new rows a second, at bb048b95. Another traced it in release 0.6.0.

**How it showed.** With `--streams 6667`, [the p99 was 0.9 to 1.6 s](../figures-of-0.6.md) from the first compaction on. Interleaved narrow columns take 94 bytes a row against 35, so the disks filled at about that time. A query then read 170 to 435 kB in place of 50.

**Cause.** Pages that a plan had room for were often unprotected, and a full disk evicts unread pages first.

| When | Fix |
|---|---|
| From a file's copy until the next plan | A file claims its pages before they are written (`residency/claims.rs`) |
| One page that went missing marked the node as short of room | Only the plan says so now. It knows each file's size from the copy |
| A node that became short of room dropped all its lists of files, and so all protection | A list gives its claims to its successor |
| A merge or a compaction gave unchanged files to a new list, which protected them only after copying them again. This twin was found by reading | Claims that a list gives up last until the new lists are open, for 5 s at most, and those take them over |

**Cost.** A wrong guess of a file's size can protect too much until the next plan, which comes within two seconds.

**What is left.** Interleaved columns need larger disks to be held whole. Columns are still packed on threads of normal priority. Whether this also caused the bursts on a billion rows (H621) has not been checked.

**Test.** `test_a_full_disk_keeps_the_columns_that_have_room` in `tests/test_node_caches.py`.
