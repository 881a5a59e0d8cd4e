# W128: `as_of` follows a copy's history after `index bind`

**Found by** [the independent check](../checking-0.5.0.md), as one false `snapshot_expired` among 7,960 answers. Reading the code then gave the case with a wrong answer.

**How it shows.** A copy takes the table's name, and with it the index. Its `main` moves, `index bind` gives the index back to the original, and an expiry makes a gap in the original's log of heads.
`as_of` a time in that gap then gives the snapshot that was the *copy's* head. If the copy had rolled back, the original has that snapshot too, and the answer is wrong. Otherwise the query gets 410.

**Cause.** The index's log records when each snapshot was the head, but not of which table. `head_at` in `crates/version/src/index/as_of.rs` trusts that log before the table's earlier metadata files.

**Fix.** A recorded time counts only for a table that has seen its end. Either the table's own log of heads has an entry in that millisecond, or the table has had the record's *sequel*, the first snapshot that was committed from then on. Otherwise the table's earlier metadata files decide, or the query is refused.
Cutting the log at each swap or restore would need no new field, but a planner does not notice every one, and a clone's nodes read the log too.

**Cost.** `as_of` is refused if the sequel was rolled back and has expired, and the metadata files are gone. So is a time that release 0.4.0 recorded, if expiry had taken the next head before the upgrade and the files are gone.

**Test.** `tests/changes/test_as_of_after_a_swap.py`.
