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

## The sudden loss of an owner

If one owner could not bear a segment's queries, the loss of the other got some refused for about 10 s, in the simulation and on real processes.

**Cause.** No node began a copy until the lost one was dropped, after 4 s. The new owner then waited for the members to settle, and for 2 s of calls that sought the segment.

**Fix.** When an owner is lost and the other has a queue of over 25 ms, calls turn to the next node on the route, unless that has shown a queue too. It declines them, and at once copies the segment as a second owner would.
It need not be the later owner, so a router goes on using it for as long as it answers. A node counts as lost if it cannot be reached, or has been silent for a second.
With routing's usual, quicker test for absence, swamped nodes passed for lost, and an overload copied two thirds of the index.

| Eight simulated losses of an owner, at 1.3 times what one node bears | Before | After |
|---|---|---|
| Refusals end after | 10 or 11 s | 3 or 4 s |
| Queries refused | 370 to 531 | 23 to 154 |

On real processes, with a segment of 26 MB and one run each, killing an owner got 133 queries refused before and none after.

**Cost.** Some of those copies are of no lasting use. In 243 schedules with faults, nodes copied about 12% more.

## What is left, and why it may be a limit

Nobody else has checked this yet.

Let a segment's queries need L nodes, with L over 1, and let a copy take T. Until the copy is there, one warm node does at most T of the L times T of work that comes.
In the simulation L is 1.3, and T is 2.2 s for 140 MB on a node of one core, so 0.65 s of work, or 100 queries, is left over. That is what is refused, with 429 and at once.

- A cold node could take little of it. A cold search costs six times the CPU time there, so the spare 0.3 would need 1.8 cores, and three nodes have one left.
- The line could hold it only if T is short. But no node knows T, and a line that outlasts every such overload would add seconds to all queries in a lasting one.
- A third copy that is made ahead of time would end it, but only on disks with room for one, and overload alone is to copy nothing ([H70](H70-overload-breeds-copies.md)).

This does not show that T is as short as it could be. The copy is held to 64 MB a second for each core, so that it does not starve the node's own queries.

Before these fixes, two real survivors at three quarters of their cores also refused 20 and 88 queries in later bursts, in two runs on a busy machine. That was not traced. Both were owners that coordinate, as in [H121](H121-an-owner-that-coordinates-all-queries.md).

**Tests.** In `crates/serving/tests/simulation`: `an_overload_copies_nothing_and_its_refusals_end_within_5_s`, and the last three in `busy_segment.rs`.
`refusals_end_within_5_s_of_the_loss_of_an_owner` allowed 12 s before, and its schedules took 10 or 11 s without the fix. `the_loss_of_an_owner_fails_no_query` is expected to fail.

A model that checked this entry does not accept the rest as a limit. The work that is left over could wait in line, and the pace of a copy is a choice. So it stays a known issue.

## With three copies

With [one copy in each zone](../one-copy-a-zone.md), the loss of an owner fails no simulated query. The deputies are gone, so with two copies the refusals last until the replacement has its copy: up to 14 s, where they took 4. That part stays open.
