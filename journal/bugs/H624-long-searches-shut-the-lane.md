# H624: a few long searches shut the heavy lane, and a light query waited for a bulk one

**Found by** model testers, in release 0.6.0.

## The lane

**How it showed.** Four clients each sent one exact search for clips, which took half a minute. A fifth client's facet, which takes 3 ms, got 429 until one of them ended.

**Cause.** A lane has as many spare places as its window, for clients that run little. Costly queries narrow the window to two, and a place is held for as long as its query runs. So four long ones held all.

**Fix.** A heavy or bulk query whose client runs nothing does not wait for queries that have already run for longer than it will. It starts if less than a window of the others are younger than that.
It is expected to take twice as long as its client's last query of the same shape. A first one is given half of its deadline, which is all that it could wait.

| Option | Verdict |
|---|---|
| Every client may always run one query | Two hundred clients in an overload would all run at once, and all miss their deadlines |
| A trial of a second, after which a long query goes back in line | A join of 3 s would still be shut out, and work would be lost |
| Only comparable queries hold a place. Chosen | Queries that go ahead start at most at half the rate at which a full window of them would end, so they cannot swamp the lane. It needs no constant |

**Cost.** A client's first short query can wait for up to half of its deadline, if the long ones have only just begun. Its queries then go ahead one at a time.

## The keys

**How it showed.** On full cores, a light query took 1.5 to 2.4 s in place of 0.2, if a bulk query had begun the same subquery.

**Cause.** One query finds a subquery's keys, or fetches them from their coordinator, and the others wait for it. That one may be in a lane which gets a twentieth of a core.

**Fix.** Keys are made once in each lane. They may so be made up to three times. Mounting a part and finding the segments' lowest addresses are shared in the same way, but take little CPU time and were left as they are.

**Tests.** `test_a_few_clients_long_searches_do_not_shut_the_heavy_lane` in `tests/test_sharing.py`, `long_searches_keep_out_other_long_ones_but_no_short_query` in `crates/query/src/admission/mod.rs`, and one in `crates/query/src/key_lists.rs`.
