# L53: a refused `--keep` had already overwritten the kept export

**Found by** a model tester.

**How it showed.** The same `search --keep NAME --output FILE` was run again after the labels had changed. It exited with 2, since the name was taken, but the file already held the new rows.

**Cause.** The command learnt of its subqueries' snapshots only from the answers, and tagged them after it had published the file.

**Fix.** `search/keeping.rs` first asks a node what the queries read, with requests for no rows. It then checks that every name is free, sets all tags, and makes the queries name those snapshots. Only then is a row fetched.

**Cost.** One more request for each kind of query. An aggregate with a subquery is worked out twice.

**Tests.** `test_a_refused_keep_leaves_the_earlier_file_and_no_tag` in `tests/test_snapshots_read.py`.
