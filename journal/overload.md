# Overload and hot nodes

## What to shed by

A query spends about 110 of its 115 ms waiting for the store, so a fixed bound on queries in flight is either
too low for a slow store or too high for full cores. A node instead measures how late a sleeping task wakes,
and cuts its bound while that delay stands.

The first setting was 5 ms through four probes. It shed at about 60% of four real cores, and bursts of 429s
ended BM25 trials at 1,300 q/s on nodes that could answer 2,300. One far query takes 30 ms of a worker, so
5 ms was inside the ordinary noise. The setting is now 12 ms through six probes, and the cut is deeper the
longer the delay.

Owners never shed a query that is under way, since its other owners' work would be lost. They report their
congestion, and the coordinators shed.

## Hot nodes

Every ranked query asks every segment, so load follows nodes more than segments: a node is hot when it owns
too much, or has too little processor. The second owners of its segments then take half of their queries.
That is done only where the disks hold both copies. A cold owner reads tens of megabytes for one query, which
would turn a slow node into a collapse (see [cold-start.md](cold-start.md)). A third owner was not built: it
would be cold for the same reason.

`bench/failure.py --fault starve` leaves one of three nodes a single core, 5 s into 15 s of 700 q/s on 1M
rows. One run each, on a machine busy with builds:

| Disks | p50 | Slowest | Shed |
|---|---|---|---|
| Too small for both copies, so no relief | 302 ms | 1,773 ms | 0 |
| Twice as large | 121 ms | not recorded | 1.4% |

The first row also shows a weakness of the probe. The starved node had 32 threads on its core, and the kernel
favours one that has slept, so the probe woke on time while queries waited over a second.
