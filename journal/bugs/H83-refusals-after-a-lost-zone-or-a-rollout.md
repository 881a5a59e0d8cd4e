# H83: refusals after a lost zone or a rollout (partly open)

**Found by** the benchmark of events and by model testers, at bfd5146d.

**How it showed.** At half of the peak load, a lost zone or a rollout got up to 41% of the queries refused, also after it had ended. No script repeated it.

## Queries on the whole table

[Detours](../detours.md) had already removed the causes that were found. These are single runs on real processes, with a core for each zone and 1.2M rows in 24 segments.
Each began with two zones alone, at a rate that kept them about three quarters busy. Their disks held 2.2 to 2.5 copies of the first index. No run tried a higher load.

| Failed queries | 6 nodes, before | 12 nodes, before | 6 nodes, after, in a development build |
|---|---|---|---|
| Queries and new rows a second | 166 and 2,500 | 130 and 2,500 | 79 and 1,000 |
| A zone is killed, and returns empty | 0 | 0 | 0 |
| A zone is paused, and resumes | 0 | 0 | 0 |
| Each node is replaced | 0 | Not run | 0 |
| The nodes are doubled, and halved | Not run | 20 if the new ones share the old ones' cores, and otherwise 0 | Not run |
| From 2 s after an overload | 0 | 0 | 0 |

Without ingest, twelve nodes at six times their load for 20 s planned the same bytes throughout, and read under 1 MB a second of the index from the store.

## Queries that keep to one segment

The simulation had no such load. With one that needs 1.4 nodes, refusals lasted for as long as a zone was away, and for up to half of a rollout. The last three causes were shown only there.

| Cause | Fix |
|---|---|
| One owner idled | [H82](H82-refusals-while-the-second-owner-idles.md) |
| The new second owner's copy counted as spare, so it was slow, and waited without a limit for its busy sender | A copy that calls keep seeking comes at a first owner's pace, and from the store if its peer is busy |
| A second owner that was stopped left at once, since it got only detours | It stays while it answers any, up to `--handover-ms` |
| A former owner's copy could be evicted while it answered detours | It is held as a second owner's is |

**Cost.** Sought copies take four times the bandwidth, for a quarter of the time. On busy nodes, a stop can take longer.

## What is left

If one owner cannot bear a segment's queries, the sudden loss of the other gets some refused for about 10 s, in the simulation and on real processes. Four of those pass before the lost node is dropped.
A node that began to copy at the first silence could shorten that. Only a third copy that is made ahead of time could end it, and neither was built.
Two real survivors at three quarters of their cores also refused 20 and 88 queries in later bursts, in two runs on a busy machine. That was not traced.

**Tests.** In `crates/serving/tests/simulation`: `an_overload_copies_nothing_and_its_refusals_end_within_5_s`, and the last three in `busy_segment.rs`. Of those, `the_loss_of_an_owner_fails_no_query` is expected to fail.
