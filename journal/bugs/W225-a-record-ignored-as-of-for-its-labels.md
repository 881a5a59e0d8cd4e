# W225: a recorded request ignored `--as-of` for its labels

**Found by** a model tester, at f4522167.

**How it showed.** `mine --request RECORD --as-of T` searched the frames of T with the labels of the first run, while `search --repeat --as-of T` read those of T. `search --request` and a line of `--batch` had the same fault.

**Cause.** A record names the snapshots that its subqueries read. The fix of W146 dropped those for `--as-of` only in `--repeat`.

**Fix.** The function that applies flags to any request now drops them. It knows a record by its `snapshot` or `reading`, and drops the sides that have an answer's form, which is an id with a schema, or null. A bare id, a tag or another choice in the request stays, and so does `--side-snapshot`.

**What stays.** `--ref` and `--snapshot` choose no other table's snapshot, so they leave a request's `side_snapshots`. A request cannot say which of them its user chose, and dropping all was W196. In Python the caller edits the arguments, and `as_of` beside the record's `snapshot` is refused.

**Test.** `test_a_record_at_a_time_reads_the_labels_of_that_time` in `tests/test_snapshots_read.py`, whose three cases failed without the fix.
