# H628: cold queries miss the target (partly open)

**Found by** a model tester, in release 0.6.0.

**How it showed.** With nothing cached, the p99 on 2,000 segments was 360 to 440 ms, where the target is 350.

## The waves

These counts are of 8M rows in 2,001 segments, on three nodes that share three busy cores. Of 300 queries of the mix, 12 took a wave more than their kind does. Some more took waves that `explain` does not count.

| Cause | How often | Fix |
|---|---|---|
| A later scan followed inward marks to a cell or two, which had not been read ahead | 4 of 60 typical queries with `like` | Those leads are foreseen too |
| A queue of a few milliseconds sent a cold call to a node that is no owner. That first read the headers, in up to three waves | 5 of 86 took a second wave for their example, and others waited up to 390 ms in a stage that counts none | Among nodes without room, only a queue as long as a cold call moves one from the owners |
| A node's first reads of each data file | The first three to six queries after a start | None |
| A search goes on for over 2.5 times its first scan | 1 of 60 | None. Reading further ahead would add reads to every query |

Of the same 60 queries, and apart from those after the start, six took an extra wave before, and one does now. That count is of a build that also foresaw the marks of whole cells by their keys, which was then taken out as needless.
Doubling the sample that is foreseen gained nothing.

## The time between them

- **Each cold call had its node plan its disk again,** although no plan could copy the part. With 2,000 segments that was about a fifth of the nodes' profile. A part without room now waits for the regular plan.
- **Each coordinator asked nodes without a disk every second whether they had a copy.** It now does so once a minute. A typical query makes 17 calls in place of 37.
- **A small wave is sent eight times in place of four.** By arithmetic, the rows' wave then takes about 66 ms in place of 88. It costs a typical query about 180 more reads, beside its 2,200.

Together these took such a query from 431 to 363 CPU ms and its median from 396 to 330 ms, in one run each. What is left of the profile is flat: the kernel has 38%, and unpacking the rows' pages 7%.

## What is open

The p99 has not been measured since, because three cores take longer to send a wave's reads than the store takes to answer them. Three waves take about 230 ms by themselves.
A next step would match each segment of a scan as its blocks arrive, as a ranking of whole segments does.

**Tests.** `crates/nearest/tests/foreseeing.rs`, and `without_room_anywhere_only_a_long_queue_moves_reads_from_the_owners_who_have_the_headers` in the routing's tests. `tests/test_cold_reads.py` counts the mix's waves, on a table that is too small to show these causes.
