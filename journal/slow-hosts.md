# Slow hosts beside a lost zone

## The problem

With [a copy in each zone](one-copy-a-zone.md), a lost zone no longer collapsed the service, but it still failed some queries and made many late ([H454](bugs/H454-a-lost-zone-at-a-billion-rows.md)).
The study's script has 24 nodes with hard CPU caps, 4M rows in 100 segments and 150 queries a second. Two survivors have 35% of the others' cap. A trial build logged every call.

| What the log showed | Cause |
|---|---|
| The two slow nodes had the longest call in 1,166 of about 1,570 late stages. Their calls waited 80 ms in queues, and the others' 10 | Each coordinator learnt that from a few replies a second. It forgot within a second, and took any node for idle after a rest as long as its last queue |
| Those two coordinated queries too, on the cores that their calls lacked | Nothing told the load balancer |
| On calm nodes a scan called 10.6 nodes, where a zone has 8. Many called 23 or 24 | A scan of over 1,024 cells kept to no side. On a billion rows the mean scan has 3,700, and made 31.5 calls |
| The survivors copied 85 to 130 MB | They replaced the lost nodes' further copies of stripes at full pace |
| Where the survivors were three quarters busy, a late query spent 249 of its 632 ms in line | Admission narrows a node's window to a few queries, of which most only wait for the store |

## The rules

- Every stage of a light query keeps to one side. Only heavy and bulk queries call all first owners. A calm scan now calls 9.1 nodes.
- A node measures how long calls wait before its threads run, and tells the mean in each reply. Each call tells the mean of such replies. A node *lags* beyond 1.5 times that and 2 ms.
- Routing counts eight times a node's excess as its queue, since a round waits for its unluckiest call.
- A node that has lagged for a second fails `/readyz`, for as long as other nodes still call it.
- A further copy that replaces a lost node's is made in idle time.

## Figures

They count from 3 s after the loss. The machine was shared, so a query's CPU time varied by a third within a run, and the script fits its caps to the first seconds. No answer was checked.

| Build | Cap | Failed of 3,105 | p99, ms |
|---|---|---|---|
| Before | 0.16 | 139 | Over 2,000 |
| Now | 0.21, 0.22 and 0.17 | None | 534, 315 and 572 |
| A control: 16 equal nodes with the survivors' CPU time, and no event | 0.15 | None | 200 |
| Now, under ingest | 0.20 | None | 711 |
| Now, when the zone then returns empty ([H371](bugs/H371-empty-nodes-slow-queries.md)) | 0.18 | 236 of 6,676, all after its return | Over 3,000 |

So the cores suffice, and the target of 400 ms is still missed. The rules were not timed apart.

## Options that lost

| Option | What it gave |
|---|---|
| A node's whole mean wait, with its queue of searches, counts as its queue | Counted once, three and six times, the p99 was 1,169, 416 and 305 ms, in one run each. Eight times took a tenth of the simulated peak, since a burst no longer moved calls to an idle node |
| Only its excess over the usual one counts | Two owners of one busy segment then lost queries in the simulation |
| A node that is only busy fails `/readyz` | Its coordinating is no slower, and the other nodes' windows refused more |
| A node compares itself with its callers | By reasoning, one idle node outside the home would make all others fail `/readyz` |
| The usual wait is a mean over 3 s too | It trailed a sudden load, so for a moment no node was ready, and 32 queries failed |
| A node hands its queries to a peer | It needs no load balancer, but the query's account, its cancelling and its log would have to move too. It was not built |

## What is left

- A slow node's segments have their other owners all over the next zone. So beside one slow host in each zone, a scan calls 12 of 16 nodes, and a query costs about a fifth more than in the control. Fewer partners for each node would cure that, but load those partners more.
- The first 10 s after the loss are the latest. The copies of stripes still run then, at their least pace, which is much for so small a cap.
- Admission's windows, as above.
- The simulation's coordinators cost nothing, so it cannot show what `/readyz` gains.
